# N46: `ok-to-stop` approved a stop that halted a volume

**Found by:** An independent tester (a model), storage and leads part.

**Symptom:** It did so during a move, with a replica that a restored disk lacked, and on an empty etcd.

**Cause:** The check counted a member that the end of a move removes. It compared only the number of columns on a disk. It knew only the
volumes in etcd.

**Fix:** During a move, the check assumes that the joining member replaces any one of the others. A disk reports a digest of its column ids,
and is listed if that differs from the expected one. A stop is refused while the disks hold a volume whose record is missing or outdated.

**Cost:** Each approval lists the columns of all disks and the keys of etcd. `status` lists a disk that has a joining or obsolete replica.

**Test:** `StopCheckTest`, `test_status_finds_a_missing_replica_on_a_disk_with_as_many_others` and
`test_no_stop_is_approved_on_an_empty_etcd` in `tests/regression`.
