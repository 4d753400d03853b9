# N300: A save and restore broke the order of two volumes (partly fixed)

**Found by:** An independent tester (a model), clients part.

**Symptom:** The disks of a hot-plugged `fast` volume stalled. The guest flushed a record there, was saved and restored, and wrote to another volume. After a host failure only the later write existed.

**Cause:** A hot-plugged volume stays attached through a save, so nothing saved its writes. The agent relates volumes by process, and the new QEMU had flushed nothing.

**Fix:** The `prepare` hook, which every start and restore passes, syncs each live attachment that a disk names directly, and refuses the start if that fails. The `release` hook syncs it too.

**Cost:** With stalled disks or a stopped agent, a stop and a start each wait up to 30 s per hot-plugged volume. If the sync at a stop times out and the operator hot-plugs that attachment into another QEMU, no hook runs, and K13 applies.

**Test:** `test_restore_is_refused_until_a_hot_plugged_volume_has_saved_its_writes` in `tests/regression/test_libvirt_hot_plug.py`.

**Still open.** An independent tester (a model) showed the same effect if the flushed volume is unplugged, but not detached, before the save. The hook then does not know it.
The agent does, and could refuse to record the other attachment as restorable. That was not tried for lack of time.
`test_guest_with_an_unsaved_flush_of_a_closed_volume_is_not_restorable` is expected to fail.
