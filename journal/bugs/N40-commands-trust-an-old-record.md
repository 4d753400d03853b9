# N40: attach, detach and status trusted an old record

Found by an independent tester (a model), upgrade and backup part.

**How it showed.** An attach without `--force` took a running volume, a half-imported volume attached, a detach
succeeded while the client wrote on, and changed content counted as restorable.

**Cause.** A claim gave the old record the generation of the disks' label and a higher revision, so the rebuild
preferred it. Detach and status read the record without any check.

**Fix.** The rebuild takes attachments and the import mark from the record only if that includes the writer of the
highest root, and otherwise from the disks' label or the root. Marked records are
[refused](N9-import-on-old-etcd.md). A detach that finds nothing to do, and a status that would list restorable
attachments, ask the disks first.

**Cost.** While a column has fewer than two responding members, `volume status` lists no restorable attachment.

**Test.** `test_attach_without_force_leaves_an_unrecorded_attachment`, `test_detach_finds_an_unrecorded_attachment` and
`test_changed_content_is_not_restorable` in `tests/regression/test_old_etcd.py`.
