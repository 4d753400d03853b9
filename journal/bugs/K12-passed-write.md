# K12: Requests of another connection passed a write that waited for space

**Found by:** Already recorded by the developers (models).

**Symptom:** On a full cluster, a crash kept a later write without an earlier one, and an older write undid an acknowledged trim. The manual
had been weakened to allow it.

**Cause:** Admission let other connections pass, so that a trim could free space.

**Fix:** Admission has one queue in arrival order. Letting only other processes pass was rejected: a forking proxy gives one client a
process per connection.

Requests that are still in the sockets of two open connections have no order that the agent can see, because a Unix stream has no
timestamps. They arrive when their connection is below its limits.

**Second fix:** A volume with a waiting write then accepted no trim, so its guest could not free its own space. Now the waiting operations up to a trim are admitted in order,
from the write pool, if together they add no data. See [net growth](../net-growth.md).

**Cost:** A flush, an overwrite or a smaller trim still waits behind a write that adds data.

**Test:** `ConnectionOrderTest.OnlyReadsPassAWaitingWrite`, `ConnectionOrderTest.ATrimThatFreesMoreFollowsTheWaitingWrite` and `KnownSpaceTest.GuestWithAWaitingWriteFreesItsOwnSpace`.
