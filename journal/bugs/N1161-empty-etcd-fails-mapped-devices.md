# N1161: The recovery of etcd failed every busy mapped device

**Found by:** An independent tester (a model).

**Symptom:** At step 2 of "Losing etcd" the mapper disconnected its device, and ext4 aborted its journal, although the attachment resumed later.

**Cause:** A missing record, or one that merely lacked the attachment, counted as the attachment's end. Likewise, a restarted mapper took each refusal by the agent as proof that its device had a connection, and then never reconnected it.

**Fix:** The mapper requires a tombstone, a record that lists the end, or a record without the attachment that the disks confirm. A restarted mapper repeats its connection every 5 s until the agent accepts it or the kernel reports a failure.

**Cost:** A device waits while there is no proof. A restarted mapper whose device is still connected makes one handshake and one read of etcd every 5 s.

**Test:** `empty_etcd` and `revive_device_while_export_is_in_use` in `tests/integration/guest_mapping_faults.sh`.
