# N392: `disk replace` waits while the leader is cut off from a server (no bug)

**Found by:** A lead of an independent tester (a model), operator part, which a developer (a model) reproduced.

**Symptom:** With five servers and the link between the leading controller and server A down, `disk replace` of a disk on C had not ended after 60 s.
It printed `waiting for missing members to return or be replaced`, with A's disk, and a repetition ended 3 s after the link had returned.

**Cause:** The controller calls A's disks `missing`, and starts no move in a column with a missing member.

**Fix:** None, because no promise is broken. The command gives no wrong answer and names the disk. The wait is that for a server that is down, and the grace period
applies to it. Since [N1173](N1173-isolated-leader.md), the health reports `disk_unreachable`.

**Cost:** None.

**Test:** None.
