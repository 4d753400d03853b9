# N1635: On an old etcd, a rename can take the name of a volume whose server runs (open)

**Found by:** An independent tester (a model).

**Symptom:** A volume was created just before etcd, the controller, the agent and two of its three servers died. etcd started from an older copy, and a rename to that volume's name followed at once.
It succeeded in about one attempt of three. After the rebuild, the name belonged to the renamed volume, and the original was `NAME-ID`. No data was lost.

**Cause:** `check_no_hidden_volume` in `src/operations/hidden_volumes.cc` only probes that servers respond. Unlike a creation, a rename does not compare the name with the labels on the disks, so it can precede a running server's detection of the rollback.

**Status:** Open, and not attempted. A fix would apply `ColumnAuditor::check_name_unused` to renames, which do not pass the controller.

**Test:** `test_rename_keeps_the_name_of_a_volume_on_a_running_server` in `tests/regression/test_old_etcd.py` is expected to fail. Its servers cannot detect the rollback, which widens the window.
