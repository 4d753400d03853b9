# N56: a drain was accepted without the space

Found by an independent tester (a model), storage part.

**How it showed.** `disk drain` and `disk replace` were accepted, filled a target and stopped overwrites. One drain chose the same sparse file on a full file system for ever.

**Cause.** The check added up the free space of all servers, and counted a silent disk as empty. The planner compared with the capacity instead of the usable bytes.

**Fix.** The check assigns each leaving replica, also of a silent disk, to a disk outside its partners' failure domains. The planner keeps a target within 90% of its usable bytes. Moves also end by the rule of N54.

**Cost.** The check uses each volume's mean column and assigns greedily, so it can refuse a drain that would barely fit.

**Test.** `SpaceUsageTest.DrainNeeds*` and `RepairSpaceTest.DrainSkipsADiskWhoseFileSystemLacksTheSpace`.
