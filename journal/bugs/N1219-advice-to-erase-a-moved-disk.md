# N1219: An early `disk add` of a moved disk advised erasing it

**Found by:** An independent tester (a model).

**Symptom:** Until the controller had recorded a moved disk as `missing`, `disk add` refused it and advised zeroing it, which destroys a good copy.

**Cause:** One message covered disks that are lost, in use, or merely still registered.

**Fix:** The server advises zeroing only for a lost disk, or for a copy whose original answers a probe. Otherwise it says to keep the data and to repeat the command.

**Cost:** The refusal waits up to 2 s for that probe.

**Test:** `DiskHostTest.EarlyAdditionOfAMovedDiskDoesNotAdviseErasingIt`.
