# N42: A backup to a block device or to /dev/stdout could not be restored

**Found by:** An independent tester (a model), backup part.

**Symptom:** The export exited with 0. The import refused the bytes after the end of the stream.

**Cause:** A device is longer than the stream. With `/dev/stdout`, the command appended its report.

**Fix:** The import ignores what follows a stream on a block device; the chunks are chained, so its end is certain. The export treats every
name of its own stdout as `-`.

**Cost:** None.

**Test:** `test_backup_on_a_block_device_restores` and `test_export_to_dev_stdout_has_only_the_image` in
`tests/regression/test_transfer_files.py`.
