# N7: A saved write got the data of a later write

**Found by:** An independent tester (a model), runtime part.

**Symptom:** A server was paused while the agent crashed and restarted. With guest blocks that end in their own CRC32C, a saved write then
had a later write's data on all replicas, and a scrub was clean. Where seccomp refuses `vmsplice`, large appends also broke their
connections.

**Cause:** Large appends were spliced from the write buffer into the socket. The kernel kept those pages after the process had ended, the
next process reused them, and the only guard was a CRC32C over data that the tenant chooses.

**Fix:** Every send copies. Splicing, `Stream::send_by_reference` and the buffers that a pending call retained are gone, also on relaying
servers. [The earlier entry](../frame-authentication.md) shows that no completion exists that would make splicing safe.

**Cost:** The copy: [40% more sender CPU](../hot-path.md) when splicing was introduced. [The cost of the fixes](../cost-of-fixes.md) has the
present figure.

**Test:** `ReusedMemoryTest.DoesNotChangeAnAppend`.
