# K40: Unread replies took ten times their limit

**Found by:** Already recorded by the developers (models).

**Symptom:** Eight connections that read no replies added over 500 MiB to the agent.

**Cause:** The limit of 8 MiB counted the 16 bytes of a reply, but not its allocations.

**Fix:** A connection also stops receiving at 32,768 unread replies. The same load now adds 53 MiB.

**Cost:** A client that sends more requests than that before it reads any reply blocks.

**Test:** `test_unread_replies_take_little_memory` in `tests/regression/test_nbd_closed_connections.py`.
