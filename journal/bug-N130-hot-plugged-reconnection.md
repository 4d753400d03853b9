# N130: A hot-plugged vhost-user-blk disk does not reconnect (open)

**Found by:** An independent tester (a model), review part.

**Symptom:** Under libvirt 9.0, a hot-plugged vhost-user-blk disk never answered again after one agent restart.

**Cause:** libvirt sends `chardev-add` with `"reconnect":0`, whatever the XML says.

**Fix:** None. QEMU then never connects again, and refuses `chardev-change` for this device. Saving and restoring the guest connects the
disk, because the new QEMU has it on its command line. The resume service does not do that by itself, because it would stop the guest for as
long as its memory takes to write.

**Cost:** None.

**Test:** `test_hot_plugged_vhost_user_disk_reconnects_after_an_agent_restart` in `tests/regression/test_libvirt_hook.py` is expected to
fail. It also checks the remedy.

**Review (model-labelled):** The defect is libvirt's, but a fix is not shown to be impossible. The resume service could
save and restore the guest, whose disk otherwise hangs indefinitely. It was not tried.
