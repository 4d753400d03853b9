# N240: Long scrubs were repeated, and extended the scrub interval

**Found by:** Suspected by an independent tester (a model), and reproduced in the simulator by a developer (a model).

**Symptom:** A replica whose scrub took over an hour was scrubbed three times and logged as failed. With long scrubs, a cycle took far longer than
`scrub_interval`. The suspicion that such a replica is never scrubbed whole was wrong: the disk continues after the controller's timeout.

**Cause:** The request timed out and was repeated. Each slot started only after the previous one had ended, and the lost time was never made up.

**Fix:** The controller waits while the disk responds. Slots start on schedule beside unfinished ones, and late ones catch up. The stored position is the
first unfinished slot.

**Cost:** More columns can be scrubbed at once: 64, or one per four disks. Each disk keeps its rate limit.

**Test:** `SlowScrubTest` in `tests/unit/controller/repair_test.cc`.
