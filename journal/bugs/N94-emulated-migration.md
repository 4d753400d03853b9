# N94: QEMU corrupted migrations of the test guests

**Found by:** An independent tester (a model), frontends part.

**Symptom:** Under emulation, live saves of 256 MiB guests had wrong pages, also on NBD.

**Cause:** For memory whose size is a multiple of 256 KiB, QEMU 7.2 collects dirty pages by a path that does not re-arm the emulator's write
detection.

**Fix:** The test guests have 8 KiB more. libvirt rounds to MiB, so its tests start QEMU through a script that replaces the size.

**Cost:** None. The product is unchanged.

**Test:** The guest tests in `tests/integration`.
