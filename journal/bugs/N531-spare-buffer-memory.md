# N531: Spare write buffers kept a small tmpfs full

**Found by:** An independent tester (a model).

**Symptom:** On a tmpfs of 64 MiB, volumes that wrote twice a second after a burst kept it full. A large write of another volume, and any attach, waited without limit.

**Cause:** A buffer shrank only after a minute without writes, or above its share of `agent.memory_limit`, which does not know the file system.

**Fix:** Each periodic update reads the free space of the file system. Below 40 MiB, a buffer does not grow ahead, and keeps only what it has used since the previous update. That needs no signal between volumes, and also works between agents that share the tmpfs.

**Cost:** One `fstatvfs` per update. On a nearly full tmpfs, bursts allocate on the volume's thread.

**Test:** `NeighbourTest.LightWriterReturnsItsBufferToAFullFileSystem`.
