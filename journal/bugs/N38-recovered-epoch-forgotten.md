# N38: a failed attach or an export erased the recovered epoch

**Found by** independent testers (models), migration, history and backup parts.

**How it showed.** After a failed attach, the next one reported epoch 0 of an id that had never served, and `volume wait` denied a saved
epoch of the lost attachment for good. After an export, nothing reported the unclean end.

**Cause.** Each recovery commits a root under its own id, and the next one reported that id.

**Fix.** The volume's record marks an ended attachment that had no client: its attach did not complete, or it was a transfer. If such an
attachment has also written nothing, its successor takes over the report from its root. Snapshot operations on a detached volume keep that report.

**Cost.** One added field in `ended_attachments`. An earlier release that rewrites the record drops it, which restores the old behaviour. The
attach after an evacuation now repeats the evacuation's report.

**Test.** `tests/regression/test_recovered_epoch.py::test_attachments_without_a_client_pass_the_recovered_epoch_on`.
