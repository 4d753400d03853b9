# K35: Stalled clients delay a neighbour's large write

**Found by:** Already recorded by the developers (models).

**Symptom:** Under a memory limit of 32 MiB, three clients that each stalled within a write of 32 MiB held a fourth volume's write of 8 MiB
for 29 s.

**Cause:** Requests above their volume's share take turns at one overdraft, and a stalled claim expires only after 10 s.

**Fix:** A payload above its share is received in parts of 256 KiB, into memory that is untouched until then. A claim without a part for 0.1 s is suspended: it counts only as the bytes
that have arrived, and takes a new turn when the client continues. Suspended claims hold 32 MiB outside the overdraft. The neighbour's write now takes 0.14 s.
Passing stalled claims sooner at their full size would only have exceeded the limit sooner, and disconnecting the client would turn a paused guest into a failed one.

**What remains:** Memory that a stalled request really holds. Unread replies, and payloads beyond those 32 MiB, still delay large requests for up to 10 s, and then exceed the limit.

**Cost:** One more copy of a payload that needs the overdraft.

**Test:** `test_clients_that_stall_within_a_write_do_not_block_another_volume` in `tests/regression/test_nbd_closed_connections.py`, and
`MemoryPoolTest.StalledPayloadCountsAsItsReceivedBytesAndWaitsToResume`.
