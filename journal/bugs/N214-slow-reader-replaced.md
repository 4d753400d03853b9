# N214: A client that was still reading its replies after DISC was disconnected

**Found by** a developer (a model), from a lead that came from reading the code.

**How it showed.** A client received 64 MiB of replies at 5 MiB/s after `DISC`. When another had waited 8 s for the slot, the replies were truncated.

**Cause.** Any connection with only replies left counted as one whose client reads none.

**Fix.** A connection is replaced only if its queue of replies has not changed for 5 s.

**Cost.** The second client is refused while the first keeps reading. A reader that takes over 5 s for one socket buffer still counts as stalled, and so does one whose small replies all fit into the socket.

**Test.** `tests/regression/test_nbd_closed_connections.py::test_client_that_reads_slowly_after_disconnect_gets_its_replies`.
