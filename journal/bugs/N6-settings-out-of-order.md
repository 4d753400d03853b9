# N6: Settings applied out of order

**Found by.** An independent tester (a model), api part.

**Symptom.** Two overlapping changes, with one reply of etcd 0.8 s late, left a volume `fast` while every report said
`durable`. A host failure then lost a flushed write.

**Cause.** Each reload request read the record and applied it, so the later reply won, not the later record.

**Fix.** An attachment reads and applies one record at a time. Comparing `settings_version` would have failed after a
rollback of etcd, and for commands of release 0.1.0, which do not count. The agent also reports the flush mode in
effect, and `volume status` shows that one, so a change that was stored but never reached the agent is not reported as
effective.

**Cost.** Concurrent changes of one volume wait for each other's read of etcd.

**Test.** `tests/regression/test_setting_order.py`
