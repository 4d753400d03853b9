# N1391: Clones of a volume on a hung hypervisor blocked all creations and deletions

**Found by:** an independent tester (a model), in the fix of N1221.

**Cause:** A clone held one of the 16 permits for transitions while it waited for its parent's agent, and its request held another permit while it waited for the transition.

**Fix:** Both waits release their permit.

**Cost:** None.

**Test:** `EtcdCapacityTest.ClonesOfAHungAgentDelayNoOtherCreation`.
