# N1043: The disconnection of a lost device waits behind its first open

**Found by:** An independent tester (a model). It is open, and has no test.

**Symptom:** A process opens a mapped device for the first time while the agent is down, and the attachment is then lost. That process waits instead of failing, also with a running mapper.
Since the fix of [N1042](N1042-device-without-mapper-waits.md), the next `volume map` of the volume waits too. No data is affected.

**Cause:** The first open scans the partitions while it holds the disk's mutex, and its read waits for a connection. `KernelNbd::disconnect()` opens the device, so that its index is not reused, and waits for that mutex.

**Reproduction:** In the guest of `tests/integration/test_mapping.py`, which has Linux 6.1 and no udev: map a volume, cut the agent's power, read the device in the background, restart the agent, and map the volume again.
If the device was opened once before, the read fails and the command returns. udev opens each new device, which should make this rare; that was not tested.

**Possible fix, not tried:** The mapper opens the device once after connecting it, while the agent answers.
