# N1181: An online resize gave I/O errors to a Proxmox VM below machine version 10.0

**Found by:** An independent tester (a model).

**Symptom:** Writes failed during the resize, or `block_resize` failed with "Cannot grow NBD nodes".

**Cause:** The plugin closes the connection so that QEMU learns the size. Such a VM uses `-drive` without `reconnect-delay`, and fails requests until it has reconnected.

**Fix:** For such a drive the plugin grows the volume, pauses the VM, closes the connection, reads until `block_resize` succeeds, and continues the VM. If that fails for 30 s, the VM stays paused.

**Cost:** The VM pauses for one `volume resize` and the reconnection.

**Test:** `test_vm_without_blockdev_is_paused_for_a_resize` in `tests/regression/test_proxmox_lifecycle.py`.
