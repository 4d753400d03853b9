# N1156: a clone of a restore point took the settings that the primary sent last

**Found by:** an independent tester (a model).

**How it showed.** After a restore point of a `durable` volume, the primary's site set `fast` and 1 IOPS. The clone for the recovery had both.

**Cause.** A clone, and the header of a backup, took the current settings of the volume. On a standby the other site controls those.

**Fix.** A snapshot stores no settings, so those of a restore point are unknown. `get_inherited_settings()` makes each clone, backup or salvage of it `durable`, and takes no limits
from a standby: the local defaults apply. Storing the settings with the snapshot would need a new catalog format, and would still trust the other site.

**Cost.** A clone of a `fast` volume's restore point needs `--flush-mode fast`, and does not get the primary's limits.

**Test.** `test_copy_of_a_restore_point_ignores_later_settings_of_the_primary` in `tests/regression/test_initial_settings.py`.
