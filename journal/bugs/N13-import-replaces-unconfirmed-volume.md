# N13: `import --replace` destroys a volume that took the name

**Found by.** An independent tester (a model), backup part.

**Symptom.** The name was unused at the start, so there was no prompt and no snapshot. The import then overwrote a
volume that was renamed to it.

**Cause.** `--replace` applied to whichever volume had the name when the import began.

**Fix.** It applies only to a volume that the command found at its start. Every import into an existing volume compares
that volume's id and last attachment in the transaction that begins it.

**Cost.** An incremental import fails, and can be repeated, if the volume is attached or exported while the stream is
verified.

**Test.** `tests/regression/test_name_reuse.py::test_import_does_not_replace_a_volume_that_took_the_name`
