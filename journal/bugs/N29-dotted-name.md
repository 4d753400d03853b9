# N29: The hook ignored a hot-plugged volume with a dot in its name

**Found by:** An independent tester (a model), migration part.

**Symptom:** Outdated memory was restored without a check, and a migration left the vhost-user-blk volume on the source.

**Cause:** The hook knew such a disk only by its alias, and libvirt drops an alias that has a dot.

**Fix:** The hook looks the attachment id of the socket up in `volume list`, which also covers guests that are already running. A restore is
refused if the id is unknown and its socket is gone.

**Cost:** One `volume list` per hook of such a domain.

**Test:** `test_hook_follows_a_hot_plugged_volume_with_a_dot` in `tests/regression/test_libvirt_hook.py`.
