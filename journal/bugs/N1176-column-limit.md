# N1176: Status and repair did not know the limit on columns per disk

**Found by:** An independent tester (a model).

**Symptom:** With 94% of the columns used, the health was `ok`. After a disk failure, 88 columns kept two copies, and the controller changed their memberships hundreds of times a minute.

**Cause:** Only the disk checked the limit. Its refusal excluded a target for 30 s, after which it joined again.

**Fix:** A disk's status has its limit, lowered by what its metadata journal still holds. Placement, repairs, moves and the check of a drain skip a disk at that limit.
The health reports `no_rebuild_space` if the columns would not fit after a loss, `disk_full` for a disk at its limit, and `column_waits_for_space` for a repair that waits.

**Cost:** Four bytes per status. A disk of 0.2.0 reports no limit. [N1533](N1533-creation-beyond-column-limit.md) extends the check to the columns of a creation.

**Test:** `ColumnLimitTest`.
