# N1192: An isolated agent blocked a forced promotion

**Found by:** An independent tester (a model).

**Symptom:** The agent that wrote a standby lost its links to the storage servers, but answered the controller. `promote --force` had not finished after 150 s.

**Cause:** The claim replaced an attachment only if its agent failed a probe. Otherwise it waited for a detach that saves writes which the next step discards.

**Fix:** A detach that fails or takes 2 s is followed by a forced attach, on another agent if there is one. An agent is chosen by the disks that it reaches.

**Cost:** The promotion took 13 s, of which the forced attach gives the old agent 10 s. A slow detach costs one more recovery. Without a promotion, the mirror changes its agent only after a chunk's timeout of 60 s.

**Tests:** `AgentWithoutLinksToTheServersBlocksNoForcedPromotion` in `tests/simulation/scenarios/mirror_test.cc`, which now also requires 30 s.
