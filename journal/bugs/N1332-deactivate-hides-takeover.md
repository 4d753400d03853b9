# N1332: `volume deactivate` and `unmap` reported `was_lost: false` after a takeover

**Found by:** An independent tester (a model), as a lead.

**Symptom:** Another host had replaced this host's attachment with `--force`, and discarded its unsaved writes. The commands reported no loss.

**Cause:** They looked only for an attachment of this host in the record, which names only the current owner.

**Fix:** They also judge the attachments that this host's devices and constant path refer to, as `volume detach --attachment` does.
A host with neither has no trace of the attachment, and still reports `false`. The record would need the agent's name for each ended attachment.

**Cost:** One more read from etcd.

**Test:** `test_deactivation_after_a_takeover_reports_whether_writes_may_be_lost` in `tests/integration/test_constant_path.py`.
