# N1322: After a timeout, the libvirt hook advised `--force-boot`

**Found by:** An independent tester (a model).

**Symptom:** A start was refused with "may have lost writes or changed", and the advice to discard a valid image, while two servers did not answer. After an attach that failed but took effect, every later start was.

**Cause:** `restorable_attachments` is also empty if the disks cannot confirm the record, or the volume is attached. The hook took that for an answer, and nothing ended an attachment without an owner file.

**Fix:** `volume status` sets `status_error` in the first case. In both, the hook and the Proxmox plugin answer "cannot tell", and ask for a repetition. So does the hook for a missing socket whose volume it cannot name.
Before its check, it ends an attachment of the domain's guest id that has no owner file, client or write.

**Cost:** None.

**Test:** `test_restore_follows_an_attach_that_took_effect_but_failed` and `test_unknown_content_is_not_reported_as_changed` in `tests/regression/test_libvirt_restore.py`.
