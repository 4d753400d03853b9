# N1101: `declare-lost` trusted a stale member

**Found by.** An independent tester (a model).

**Symptom.** A write was saved without one member. The other two servers failed, and etcd started from an earlier copy. `disk declare-lost` of both succeeded, and the volume served old content.

**Cause.** The command believed etcd that the remaining member was active, and asked no server about etcd's history.

**Fix.** If fewer than two members of an affected column respond, half of the servers must [confirm the history](../obsolete-members.md). That also covers `disk replace`.

**Cost.** With most servers down, such as two of three, the command needs `--allow-data-loss`.

**Still open.** If none of those servers has seen anything that the older etcd lacks, and [no running agent or controller](K1-old-etcd-and-old-image.md) has, the stale member is trusted. The design that closes this [was tried, and stops writers](../obsolete-members.md#an-attempt-at-the-writers-wait).

**Test.** `ObsoleteMemberTest.LastMemberIsNotTrustedBeforeHalfOfTheServersConfirmTheStore`, `LastMemberIsNotTrustedAfterARollbackThatOnlyAnAgentDetects` and `spec/removal.pml`. `LastMemberIsNotTrustedAfterARollbackThatNoServerDetects` is expected to fail.
