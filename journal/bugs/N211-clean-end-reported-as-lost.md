# N211: A detach reported a possible loss after a clean end

**Found by** a developer (a model), from a lead that came from reading the code.

**How it showed.** An agent stopped cleanly while a detach waited for it, and another agent took the volume. The detach failed with "may be lost".

**Cause.** A clean end was inferred from two other fields. One needs a write, the next writer clears the other, and the replacement of a stopped attachment set neither.

**Fix.** Each ended attachment records `has_saved_writes`. The two fields remain the evidence in records of earlier releases.

**Cost.** One more optional key in the volume's record, which earlier releases ignore and drop.

**Test.** `tests/regression/test_forced_attach.py::test_unanswered_detach_of_an_attachment_without_writes_succeeds`.
