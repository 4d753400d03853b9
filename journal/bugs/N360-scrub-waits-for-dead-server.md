# N360: `firn scrub` ran for minutes after a server lost power

**Found by:** An independent tester (a model), operator part.

**Symptom:** A scrub that takes 5 s still ran after 240 s if a server lost power during it.

**Cause:** The command knew only the status of a disk at the start of the round. Each remaining replica got five attempts of 5 s, and held the lock
that the other members of its column need. A request to a stalled disk had no timeout.

**Fix:** The command probes each disk every 2 s. Once the probes have failed for 20 s, its running request ends, and its replicas are reported
in `failures` without a request until a probe succeeds. The scheduled scrub already watches the condition of the disk, before and during a request.

**Cost:** One probe per disk every 2 s. A stall of over 25 s fails the scrub, which used to wait. The tester's case ends after 34 s.

**Test:** `test_scrub_ends_when_disks_stop_responding` in `tests/regression/test_damaged_volumes.py`.
