# N126: SIGHUP ended a daemon for good

**Found by.** Suspected by an independent tester (a model), and reproduced by the developers (models).

**Symptom.** Every daemon died of SIGHUP, which operators send to ask for a reload.

**Cause.** The default action. By systemd's manual, `Restart=on-failure` counts that signal as a clean exit.

**Fix.** Daemons ignore it.

**Cost.** A daemon that was started in a terminal outlives the terminal.

**Test.** `tests/regression/test_maintenance.py::test_daemons_ignore_sighup`
