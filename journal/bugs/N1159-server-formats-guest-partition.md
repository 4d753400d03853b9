# N1159: A server could format a guest's partition

**Found by:** An independent tester (a model).

**Symptom:** Found by reading. A partition `firn-0` inside a mapped volume or a zvol got the owner `firn` and could take the link `/dev/disk/by-partlabel/firn-0`. At its next start, the server would have formatted it and stored other volumes' data there.

**Cause:** The udev rule matched every block device, and the manual's paths used names that a guest chooses.

**Fix:** The rule leaves partitions of `nbd`, `zd`, `rbd`, `drbd` and `loop` devices with root, and removes their links if they are named `firn-*`. A server refuses to format them. The manual uses `by-partuuid`, which also covers guests' disks that the host sees as SCSI or device-mapper devices.

**Cost:** A formatted disk on such a partition still opens, but needs a udev rule of the operator's. A new one must be a whole device.

**Test:** `format_partition_of_mapped_volume` in `tests/integration/guest_mapping_faults.sh`. The step "a partition of a guest is no disk" of `tests/integration/guest_systemd_steps.sh`.
