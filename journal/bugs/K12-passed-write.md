# K12: Requests of another connection passed a write that waited for space

**Found by:** Already recorded by the developers (models).

**Symptom:** On a full cluster, a crash kept a later write without an earlier one, and an older write undid an acknowledged trim. The manual
had been weakened to allow it.

**Cause:** Admission let other connections pass, so that a trim could free space.

**Fix:** Admission has one queue in arrival order. Letting only other processes pass was rejected: a forking proxy gives one client a
process per connection.

Requests that are still in the sockets of two open connections have no order that the agent can see, because a Unix stream has no
timestamps. They arrive when their connection is below its limits.

**Cost:** A volume with a waiting write accepts no trim. A full cluster is left by deleting data, adding disks, or trimming a volume without
a waiting write.

**Test:** `ConnectionOrderTest.OnlyReadsPassAWaitingWrite`.
