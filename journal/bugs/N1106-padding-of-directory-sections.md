# N1106: A sweep wrote more padding than it freed

**Found by:** Seed 11035335 of the simulator, in the release check of commit 03cda8af.

**Symptom:** An idle volume with snapshots kept 3.1 MB against a bound of 2.6 MB.

**Cause:** A pass stored each section of the snapshots' directories in a record of its own. That seed lowers the size of a section from 4,096 rows to a few, so each pass wrote about 35 extents
of four blocks with under 300 bytes of rows each, where it had estimated 9 KB. The next pass emptied those and wrote as many, and the fifth ended the sweep.
With the production size, the padding is half a block per section of up to 16 blocks, and more for older snapshots that have few pages in it.

**Fix:** Sections share records.

**Cost:** None known. The format is the same.

**Test:** `ShortSectionsTest.PaddingOfDirectoriesDoesNotExceedWhatASweepFrees` has the thresholds of that seed.
On 03cda8af with this change, the seed takes another course with more snapshots, and fails because its thresholds make the check of one snapshot take over 10 s. That was not traced further.
