# K6: A copied, edited or piped memory file was restored (partly fixed)

**Found by:** Already recorded by the developers (models).

**Symptom:** The memory file of a snapshot was restored although its guest had written afterwards, if the file had a new modification time
or came from a pipe.

**Cause:** That time was the only evidence, and an image that the hook could not find passed.

**Fix:** An image that the hook cannot find is refused. If a domain ends other than with a save, the hook detaches with `--no-restore`, so
no image of that guest is accepted on any host.

A guest that is snapshotted, writes and is then saved has two images with the same XML, and only their times differ. The same holds for a
hot-plugged volume, whose attachment outlives the guest. libvirt stores no time in an image, but QEMU stores the state of the real-time
clock, from which the host's time follows to one second. The hook uses the end of that second if it is earlier than the modification time.
It decompresses a compressed image to find that state.

**Still open:** such an image without its modification time, if the last write came within that second, or if the hook finds no clock in
it: the guest is not x86, or its clock does not follow the host's. Using the start of the second would refuse valid
saves. libvirt calls no hook when it writes an image, and has closed it before the `stopped` hook. A counter in the domain's metadata, raised by the service at
each resume, would tell the two images apart, but not if the save follows before the service has run.

**Cost:** A snapshot's memory file is refused after a shutdown even if the guest never wrote again, and an image cannot be restored from a
pipe. The id `any` overrides both. A compressed image is decompressed twice at a restore.

**Test:** `test_copied_memory_file_is_refused_unless_its_guest_ended_with_a_save` and `test_memory_file_from_a_pipe_is_refused` in
`tests/regression/test_libvirt_hook.py`, and `test_copied_memory_file_is_refused_after_a_write_in_a_later_second`.
`test_copied_memory_file_is_refused_after_a_later_save` is expected to fail.
