# N1207: Hibernation and snapshots with RAM always failed under Proxmox

**Found by:** An independent tester (a model).

**Symptom:** QEMU could not open the state volume: "No such file or directory".

**Cause:** `qemu-server` asks for the path of a state volume before it activates it. Only cloud-init volumes had a path that is valid that early.

**Fix:** Volumes named `vm-ID-state-*` get the same link and export alias.

**Cost:** None.

**Test:** `test_snapshot_with_ram_is_saved_and_loaded` and `test_hibernated_vm_resumes_on_any_node` in `tests/regression/test_proxmox_lifecycle.py`.
