# N1316: a failed `import --replace` advised deleting the volume

**Found by:** an independent tester (a model).

**How it showed.** After a truncated pipe, the errors of the import and of each attach ended with "or delete the volume", which destroys the snapshot that undoes the import.

**Cause.** The messages were written for an import into a new volume.

**Fix.** Only the import that has created the volume advises its deletion. Otherwise the errors name `snapshot rollback`, with the snapshot's name if the command has taken one.

**Cost.** None.

**Test.** `test_failed_replacement_advises_its_rollback` in `tests/regression/test_import_outcomes.py`.
