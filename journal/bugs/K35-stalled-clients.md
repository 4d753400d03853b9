# K35: Stalled clients delay a neighbour's large write (open)

**Found by:** Already recorded by the developers (models).

**Symptom:** Under a memory limit of 32 MiB, three clients that each stalled within a write of 32 MiB held a fourth volume's write of 8 MiB
for 29 s.

**Cause:** Requests above their volume's share take turns at one overdraft, and a stalled claim expires only after 10 s.

**Fix:** None. A stalled request really holds its memory, so passing it sooner exceeds the limit sooner. A shorter expiry for incomplete
payloads would leave unread replies and rate-limited writes, which hold a claim in the same way. A fix needs requests that are received and
answered in parts. Letting a claim pass stalled ones of twice its size, instead of more than four times, would satisfy the test, but not a request of their size.

**Cost:** None.

**Test:** `test_clients_that_stall_within_a_write_do_not_block_another_volume` in `tests/regression/test_nbd_closed_connections.py` is
expected to fail.
