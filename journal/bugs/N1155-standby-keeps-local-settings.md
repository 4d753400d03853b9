# N1155: `volume set` changed a standby for good

**Found by:** an independent tester (a model).

**How it showed.** `--flush-mode fast` on the standby of a `durable` volume survived later rounds, and after a planned switch both sites had it.

**Cause.** The command did not check for a standby, and the mirror copies the settings only when the primary's change.

**Fix.** A change of a standby's flush mode or rate limits is refused. Its labels, project and stripe width are local, and can be changed.

**Cost.** None.

**Test.** `test_standby_follows_the_settings_of_its_primary` in `tests/regression/test_initial_settings.py`.
