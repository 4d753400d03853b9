# N210: A detach reported `was_lost=false` for an attachment that a forced attach had fenced

**Found by** a developer (a model), from a lead that came from reading the code.

**How it showed.** A host failed and another agent took the volume. `volume detach --attachment` and the API's `DELETE` of the old attachment then reported `was_lost=false`.

**Cause.** The field only told whether that request had cleared a `lost` attachment.

**Fix.** Both report `was_lost=true` for an ended attachment, unless the volume's record proves that it saved everything. They still succeed, so a cleanup can be repeated.

**Cost.** An attachment without writes whose end an earlier release has recorded can count as lost. So can one that a metadata rebuild has derived.
The record has only the last 16 ended attachments; an older id reported `false` in commit 77667fd. Every id that the record lacks now
reports `true`, also that of a cancelled incoming attachment.

**Test.** `tests/regression/test_forced_attach.py::test_detach_reports_how_an_earlier_attachment_has_ended`, and the first test of `test_request_outcomes.py`.
