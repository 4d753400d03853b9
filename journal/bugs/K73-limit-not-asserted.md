# K73: The tests of the undurable limit did not assert that they reach it

**Found by:** An independent reviewer (a model), by reading the history of the tests.

**Symptom and cause:** They required only that acknowledgements stop. The disks' reserve or the volume's headroom can stop them earlier.

**Fix:** The process tests sample `backpressure_reason` until the lease expires, and fail if the last one is a limit on space or memory.
A loaded host can only omit samples. All 12 cases reported `undurable_limit`. The assertion was not seen to fail with smaller disks.

They require no number of bytes, because the limit follows the measured rate of the disks ([K34](K34-unpaced-burst.md)): on a loaded host, two cases stopped
at 219 and 253 MB. `ReserveLimitTest` requires over 253 MB in simulated time, and now also checks the recovery from a power loss at that point.
`NeighbourTest` already asserts its backlog.

**Tests:** `test_acknowledgements_stop_at_limit_and_resume`, `test_power_loss_at_limit_loses_bounded_data` and `ReserveLimitTest`.
