# K58: A migration or save right after a start lacked the metadata

**Found by:** Already recorded by the developers (models).

**Symptom:** If the hook's `virsh metadata` started late, a migration right after `virsh start` was refused, and a saved image could not be
restored.

**Cause:** The hook started `virsh` in the background and returned at once.

**Fix:** The hook waits until `virsh` has connected, so its call is sent while QEMU is still starting. It cannot wait for the call itself,
which libvirt holds until the start ends.

**Cost:** A start waits for two connections to libvirtd, each for at most 20 s. A `virsh` that is later than that still leads to a refusal.

**Test:** `test_save_right_after_a_start_names_the_attachment_although_virsh_starts_late` in `tests/regression/test_libvirt_hook.py`.
