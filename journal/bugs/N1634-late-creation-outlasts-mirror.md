# N1634: Disabling beside a paused agent left a hidden snapshot

**Found by:** An independent tester (a model).

**Symptom:** `mirror disable` succeeded while the volume's agent was paused. After the agent had resumed, a trim of the whole volume freed nothing, and no command listed a snapshot.

**Cause:** A round's creation waited in the agent's socket. Disabling deletes only the snapshots that exist by then.

**Fix:** After each creation of a mirror snapshot, the agent reads the mirror in the background. It waits while that is `disabling`, and records the snapshot's deletion in a transaction that finds no mirror.
A check before the creation would miss a pause between the two.

**Cost:** Two reads of etcd for each mirror snapshot of a single attached volume. An agent that dies between such a late creation and the check still leaves the snapshot; enabling and disabling the mirror again deletes it.

**Test:** `test_disabling_beside_a_paused_agent_leaves_no_hidden_snapshot` in `tests/regression/test_mirror_progress.py`.
