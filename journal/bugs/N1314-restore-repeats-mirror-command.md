# N1314: a restore repeated a mirror's pending command

**Found by:** an independent tester (a model).

**How it showed.** A backup was taken while `mirror promote --force` waited. The site was later demoted. After `metadata restore` it promoted itself again, and both sites were primary.

**Cause.** The record came back with its transitional role, which the controller takes as a command. That also applied to `demoting` and `disabling`, and to an older etcd.

**Fix.** A rebuild cancels such commands, in a backup before it writes the record. `promoting` becomes `standby` and `demoting` becomes `primary`, and the marks of the volumes then correct the role as for any old record.
A `disabling` mirror is dropped, as in a rebuild without a backup: with the role `primary`, a released standby would send to its former primary.

**Cost.** The operator repeats a command that was really still pending.

**Test.** `tests/regression/test_restored_mirror_commands.py`.
