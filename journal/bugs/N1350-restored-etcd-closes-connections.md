# N1350: an agent on a restored etcd closed the connections of a live attachment

**Found by:** an independent tester (a model).

**How it showed.** An agent started before the servers, on a snapshot of etcd from before the attach. It closed the kept connection, and the rebuild then resumed the attachment.

**Cause.** A record without the attachment counted as proof of its end.

**Fix.** The agent requires that the record lists the attachment as ended, or that the store is intact and the disks confirm the record.

**Cost.** If the record no longer lists the ended attachment, its connection stays open until the disks respond.

**Test.** `test_agent_on_a_restored_etcd_keeps_the_connection_of_a_later_attachment` in `tests/regression/test_recovery_answers.py`.
