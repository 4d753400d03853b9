# N1383: An attach of a standby advised detaching the mirror's transfer

**Found by:** CI, in one run of `test_planned_switch_loses_nothing_and_sends_only_differences`.

**How it showed:** On the agent that was receiving a transfer, the refusal said "already attached for an import or export", and advised `firn volume detach`. It did not name the mirror.

**Cause:** Only a new claim checked for a standby, not an attach that met the agent's own attachment.

**Fix:** Both check. There is no cost.

**Test:** `test_attach_during_a_transfer_names_the_standby`.
