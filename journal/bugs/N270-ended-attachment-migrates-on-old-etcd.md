# N270: on an old etcd, the guest of an ended attachment could begin a migration

**Found by** a developer (a model), with simulator seed 2270002273 of 75d5f41.

**Symptom.** etcd was rolled back to a record whose attachment had since been replaced. A destination opened an incoming attachment
for that source, instead of refusing a guest that can never be served. No wrong data was seen.

**Cause.** `open_incoming` trusted the record. Unlike an attach, it fences no disk, so nothing compared the two. A sibling of
[N40](N40-commands-trust-an-old-record.md).

**Fix.** It calls `get_confirmed_volume` first, which marks such a record as outdated and refuses.

**Cost.** One round of requests to the volume's disks when a migration begins, and 2 s for a silent one. The pause is unchanged.
No migration begins while a column has a silent member and fewer than two that respond.

**Test.** `MetadataRollbackTest.GuestOfAnEndedAttachmentCannotMigrate` and `MigrationIsRefusedWhileNoDiskConfirmsItsSource`.
