# N121: A salvage reported obsolete content as complete

**Found by.** An independent tester (a model), operator part.

**Symptom.** One member had missed writes, and the other two returned 12 s into a salvage. The copy had the content from
before the absence, with status 0 and without `log_truncated`.

**Cause.** The fence round gave up after 10 s and took the absent member's root. The listing round then had a quorum,
and only that one counted.

**Fix.** The root carries whether its round had a quorum, and a listing has one only if both rounds had. Both paths of
the salvage pass through that function.

**Cost.** Such a salvage reports `log_truncated` even if its root happens to be the latest.

**Test.**
`tests/regression/test_damaged_volumes.py::test_salvage_from_an_absent_member_stays_doubtful_when_the_others_return`. On
a very slow host the members can return outside the window, and the test then passes without the fix too.
