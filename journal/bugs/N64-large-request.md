# N64: A UEFI guest with a large boot image did not boot

**Found by:** An independent tester (a model), frontends part.

**Symptom:** OVMF got an I/O error for a kernel image of 40 MiB.

**Cause:** Its driver negotiates no size limit and reads a file with one request, which the agent refused above 32 MiB.

**Fix:** Larger reads and writes run in parts of 32 MiB. The parts of a write start together, so no other request comes between them.

**Cost:** Such a write is not atomic.

**Test:** `test_request_above_the_advertised_size_succeeds` in `tests/regression/test_vhost_user_memory.py`.
