# N1210: A disk with an odd number of sectors could not be imported under Proxmox

**Found by:** An independent tester (a model).

**Symptom:** "output file is smaller than input file".

**Cause:** `qemu-server` passes the size in KiB with a fraction, which the plugin truncated.

**Fix:** It rounds up.

**Cost:** None.

**Test:** `test_fractional_size_is_rounded_up` in `tests/regression/test_proxmox_lifecycle.py`.
