# N124: The documented upgrade left the old API running

**Found by.** An independent tester (a model), operator part.

**Symptom.** After the procedure, `firn versions` showed one version, and [N20](N20-nul-in-path.md) still destroyed
a volume.

**Cause.** The procedure did not name `firn-api`, and the package restarts nothing.

**Fix.** The procedure and the changelog name it, and say that `firn versions` does not list it.

**Cost.** None.

**Test.** `tests/regression/test_maintenance.py::test_upgrade_procedure_names_every_packaged_service`
