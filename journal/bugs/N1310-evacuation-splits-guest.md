# N1310: `agent evacuate --to A,B` put one guest's volumes on two hosts

**Found by:** an independent tester (a model).

**How it showed.** The command succeeded, but no host had all sockets of the guest.

**Cause.** It selected each destination by the volume's index.

**Fix.** It selects one destination per project and guest id, and prefers one that already has a volume of that guest, so a repetition agrees with the first run.

**Cost.** The destinations get equal numbers of guests, not of volumes.

**Test.** `test_volumes_of_a_guest_get_one_destination` in `tests/regression/test_evacuation.py`.
