# N1209: The default takeover time had no margin against the fencing of Proxmox

**Found by:** An independent tester (a model).

**Symptom:** By calculation, the HA manager can restart a VM after 50 s of silence, and an activation before 60 s failed and used up its attempts.

**Cause:** The default assumed two minutes. The watchdog resets a node only 60 to 70 s after its last update, and its lock expires after 120 s.

**Fix:** The default of `firn-takeover-after` is 30 s, which leaves 20 s for a failover of the controller. It has not been run with the HA manager.

**Cost:** A manual start elsewhere takes the volumes of a silent node 30 s earlier.

**Test:** `test_default_takeover_precedes_the_first_restart_by_the_ha_manager`, which only checks that calculation, in `tests/regression/test_proxmox_lifecycle.py`.
