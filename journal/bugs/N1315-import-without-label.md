# N1315: a successful import or salvage was incomplete after a rebuild

**Found by:** an independent tester (a model).

**How it showed.** etcd failed directly after it had recorded the end of an import. The command exited with 0, and after `metadata rebuild` the volume was `importing`.

**Cause.** The import skipped the label if it could not read the record, and the salvage ignored the result of storing it.

**Fix.** Both fail, and say that a loss of etcd could revert them. So do the deletion of a snapshot and a flatten, which ignored the same result.
The label cannot be stored without etcd, which has the disks' addresses.

Two callers still proceed without a label. An export has delivered its image, and a reverted end of its attachment loses nothing.
An attach that could read its record neither before nor after the agent's reply succeeds, so that guests find their attachments during an outage.
It misses a new attachment only if etcd recovers and is then lost within that one command.

**Cost.** These commands fail during an outage of etcd although they have taken effect.

**Test.** The two tests `..._fails_if_its_label_is_not_stored` in `tests/regression/test_import_outcomes.py`.
