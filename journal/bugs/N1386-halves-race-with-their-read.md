# N1386: A read worker and the volume's thread could fill one buffer together

**Found by:** ThreadSanitizer, in one of two runs of `test_read_of_corrupt_copy_is_served_and_repaired`. No release has it.

**Cause:** A range that is damaged on two members is read in halves, while the attempt at the third member continues. Since the commit "Read the cleaner's data on the read workers", a half could run on a worker. Both wrote the same verified bytes.

**Fix:** Halves are read on the volume's thread again. There is no cost for intact data.

**Test:** That test under ThreadSanitizer, which shows the race only in some runs.
