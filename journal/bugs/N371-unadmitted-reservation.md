# N371: A reservation that was never admitted stopped a project's growth

**Found by:** An independent tester (a model), review of the fix of N338.

**Symptom:** After a clone that exceeded the quota was interrupted, a write in a nearly empty project waited for 118 s.

**Cause:** The command stored a reservation of any size before it checked the quota, and writes respect every reservation.

**Fix:** The command also checks the quota before it stores the reservation.

**Cost:** An admitted operation measures the project twice, which adds 2 s while a hypervisor of the project is down. A reservation that fits alone still counts while it waits for earlier ones, and for two minutes if its command is killed.

**Test:** `regression/test_quota_room.py::test_clone_that_exceeds_the_quota_stores_no_reservation`.
