# N1188: A guest's largest writes starved the other guests of its thread (partly fixed)

**Found by:** an independent tester (a model).

**How it showed:** A vhost-user-blk guest with two disks wrote zeros in requests of 31.5 MiB. A neighbour fell from 10,000 commits per second to under 10.

**Cause:** The payload of such a guest is copied before it waits for the other disk's flushes. Those copies ran in one step each, back to back, and were charged to nobody.

**Fix:** They run in charged slices of 256 KiB. In the tester's script, on a loaded machine, the neighbour keeps 587 of 6,551 commits per second.

**Still open:** The search for zeros and the copy into the write buffer are charged, but each is one step. Slicing them needs an operation that is admitted but not committed, while pauses, leases and syncs go on.

**Cost:** A write above 256 KiB of such a guest takes several iterations of the event loop.

**Test:** `test_largest_write_of_a_guest_with_two_disks_delays_no_neighbour`.
