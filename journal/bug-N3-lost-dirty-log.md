# N3: An agent restart during a migration left outdated pages in the guest

**Found by:** An independent tester (a model), migration part.

**Symptom:** After one restart of the source's agent, a migrated or restored vhost-user-blk guest had the previous content of its read
buffers, and wrote that to its volume.

**Cause:** QEMU 7.2 marks a device as stopped when its connection closes, and then frees the dirty log without reading it. The next agent
process marked only the used rings again.

**Fix:** A connection whose device first starts with logging on marks all memory.

That cannot help if the migration completes before QEMU reconnects. QEMU still copies the used ring then, so the agent tags the ring before
its first logged completion, and removes the tag when QEMU stops the queue. The tag identifies the memory file and its address in QEMU. An
agent that finds another tag does not serve the device. The guest's other devices copy the tag within milliseconds. The first version had
neither the address nor that copy, and an independent tester (a model) got outdated pages past it with a named memory file and with an idle
second volume.

Holding each completion until QEMU has read its log entries would stall reads for a whole pass over the memory. Keeping the connection open
across a restart needs a second daemon that speaks the protocol.

**Cost:** A restart during a migration repeats the copy of the memory. A guest whose migration completes while its source is disconnected
must be restarted, although its volume is intact. The tag has 14 bits, so one such case in 16,383 goes undetected. The guest keeps running,
so it can still write outdated pages to disks that are not vhost-user-blk.

**Test:** `test_vhost_user_live_save.py`, and the first three tests of `tests/regression/test_vhost_user_memory.py`.

The case `kill` of the first is the expected failure for what remains.
