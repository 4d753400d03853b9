# N720: A source accepted writes again after its handover

**Found by:** Simulator seed 308.

**Symptom:** A source handed over and refused its guest's writes. 2 ms later etcd was lost and the agent killed. The rebuild found only the source's attachment on the
disks, so it resumed and accepted writes, against P5.

**Cause:** A volume invalidates its write buffer when it refuses a write. After a handover the endpoint refuses instead, and the buffer was removed only after another read of etcd.

**Fix:** The source invalidates its write buffer as soon as the handover is recorded. All of its writes are saved by then. Removing the file instead
would leak its guest slot after a crash.

**Cost:** After such a loss of etcd the attachment is `lost`, although no write is.

**Test:** `simulate_resumed_source`. It reaches the case only while the simulator's random draws stay the same.
