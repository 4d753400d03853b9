# N1178: A mirror doubled a project's billed usage

**Found by:** An independent tester (a model).

**Symptom:** A mirrored volume with 16 MiB of data and no snapshot had `used_bytes` of 32 MiB.

**Cause:** A volume's `snapshot_bytes` includes the hidden snapshots of its mirror.

**Fix:** The writer also reports the part that only mirror snapshots retain, which a project's usage omits. Without other snapshots and clone bases that is all of it.
Otherwise the sweep counts the references of the others, once for each set of them. Until then nothing is omitted.
`snapshot_bytes` itself keeps its meaning, because the cleaning of detached volumes depends on it.

**Cost:** One more reference scan of a mirrored volume with snapshots, after each change of those and each attach. The record and the status have the new key `mirror_snapshot_bytes`.

**Test:** `test_project_is_not_billed_for_hidden_snapshots` and `test_attached_volume_is_not_billed_for_hidden_snapshots` in `tests/integration/test_mirror.py`.
