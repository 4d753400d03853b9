# K6: A copied, edited or piped memory file was restored (partly fixed)

**Found by:** Already recorded by the developers (models).

**Symptom:** The memory file of a snapshot was restored although its guest had written afterwards, if the file had a new modification time
or came from a pipe.

**Cause:** That time was the only evidence, and an image that the hook could not find passed.

**Fix:** An image that the hook cannot find is refused. If a domain ends other than with a save, the hook detaches with `--no-restore`, so
no image of that guest is accepted on any host.

A guest that is snapshotted, writes and is then saved has two images with the same XML, and only their times differ. The same holds for a
hot-plugged volume, whose attachment outlives the guest. So the `stopped` hook of a save records the interval of that job in each volume's record, and
an image passes only if its modification time lies in such an interval, and after the last write. The record first goes to a file, so that the service or the next restore repeats it after an outage of etcd.

| Option | Result |
|---|---|
| Decode the x86 real-time clock in the image | Built first, and deleted. It missed a write within the same second, and guests without that clock, and decompressed each image twice. |
| A counter in the domain's metadata, raised at each resume | Fails if the save follows before the service has run. libvirt calls no hook when it writes an image, and has closed it before the `stopped` hook. |
| Any time between the last write and the stop | Accepts a copy that is made while the guest is idle, before the save. |
| The interval begins with the modification time of libvirt's status file | Worked with libvirt 9.0, and refused valid saves with 11.3, which writes that file again 0.2 s after the image. With 9.0 too it would not cover a snapshot with `--halt` and an overlay. |
| It begins with `asyncStarted` of the job in that file | Chosen. Both versions have it. |
| A digest of the image in the record of the save | Not possible in the hook: it gets no path, and the file is closed before `stopped`. |
| The service finds the path in the arguments of `libvirt_iohelper`, and the hook narrows the interval to that file's time | Added. It polls once per second, so it misses a short save, and then the whole interval counts |
| A size and a digest of the file that the service has found | Not built. It needs a new field in etcd, misses the same saves, and adds only the copies that end within 10 ms of the image |
| The image's birth and change times | A copy that begins and ends during the save has the same as the image. |
| The counter of the second row, in addition to the time | Not built. It would need both coincidences at once, but rewrites the metadata at each resume, which also holds the tokens of a migration. |

**Still open:** A copy of an outdated memory file that loses its time, can get a time in the interval. It must end in the last 10 ms of a save of the same volume's guest,
or during a save that the service has missed: one of under about 1 s, one while it was down, or one for which libvirt starts no helper.
`test_memory_file_that_is_copied_during_a_save_is_refused` is expected to fail.

**Cost:** An image that was copied or edited without its time is refused, and so is one from a pipe, and the memory file of a snapshot without `--halt` if its guest has ever written.
Earlier releases recorded no interval, and a metadata rebuild forgets them. Without any interval, only an image in libvirt's directory for `managedsave` passes. The id `any` overrides all of this.

**Test:** `test_copied_memory_file_is_refused_after_a_later_save` and its neighbours in `tests/regression/test_libvirt_hook.py`, `tests/regression/test_libvirt_restore.py`,
and `test_memory_file_that_is_copied_during_a_long_save_is_refused` in `tests/regression/test_libvirt_slow_save.py`.
