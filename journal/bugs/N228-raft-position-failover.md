# N228: The check for a restored etcd asked only one member

**Found by.** A developer (a model).

**Symptom.** The request for the raft position failed while a majority of etcd was running.

**Cause.** It relied on an earlier request to leave a dead member.

**Fix.** It tries each member once.

**Cost.** None.

**Test.** `EtcdStoreTest.GetsTheRaftPositionFromAnotherMember`.
