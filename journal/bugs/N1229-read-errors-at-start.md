# N1229: Read errors during a start made an intact volume `data_loss` for good

**Found by:** An independent tester (a model).

**Symptom:** After a crash of all hosts, two disks failed 40% of their reads while their servers started. Every later attach failed with "log extent is corrupt on every complete member".

**Cause:** The opening recorded an unreadable block after the end of the log as stored. If two members did so for one block, the catch-up copied it as damage to the third.

**Fix:** Such a block is *unverified*: listed, but not recorded as stored. Every read of it, listing of the tail and opening examines it again, and forgets it if it is readable and invalid.
No member records damage for a block that the manifest does not require and that a source could not read. See [Read errors are no evidence](../read-errors-are-no-evidence.md).

**Cost:** While two members cannot read the same block of a log's tail, the third stays incomplete, no copy completes, and an attach fails with `data_loss`. All of that ends with the errors. An agent keeps its write buffer and repeats the resume.
A volume that 0.2.0 has damaged in this way still needs a salvage.

**Test:** `ReadErrorTest.TransientErrorsAfterTheEndOfTheLogLeaveNoDamage` and `CopyRecordsNoDamageForBlocksThatWereNeverWritten`, in `tests/unit/storage/read_error_test.cc`.
