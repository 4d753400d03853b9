# K10: settings that were confirmed on an old etcd reverted

Already recorded by the developers (models).

**How it showed.** `--shared false` succeeded and later became true again. `--flush-mode durable` succeeded although no
disk stored it.

**Cause.** A change on an old record got the version of a lost change, and the rebuild chose one of the two. A disk
answered a label with a lower revision with success and kept its own.

**Fix.** `volume set`, `resize` and `rename` first store the unchanged record on two disks, which refuse it if they have
later settings. A marked record cannot be changed. A disk refuses a label that has later settings but would not replace
its own; only a rollback produces one, and the controller then marks the record.

**Cost.** One more round of requests per change. With fewer than two of the label's disks, the command now changes
nothing; before, it changed etcd and failed.

**Test.** `test_settings_do_not_change_before_the_record_is_restored` and
`test_disks_confirm_no_settings_that_they_do_not_store` in `tests/regression/test_old_etcd.py`.
