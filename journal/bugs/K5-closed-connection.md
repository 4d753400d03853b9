# K5: A write of a closed NBD connection overwrote a newer one

**Found by:** Already recorded by the developers (models).

**Symptom:** With `--max-connections 2`, a client queued more requests than the server takes, closed, reconnected and saved a write. An old
write then replaced it.

**Cause:** A new connection took a free slot while the server still received the old stream. The server found the end of a stream only by
reading up to it.

**Fix:** The server asks the socket whether its peer has closed. A write, trim or flush waits until every connection that closed before it
has started or dropped its requests. That also covers a connection that was already open.

The first version let a half-closed client that read no replies block all writes, as an independent tester (a model) showed. The
modifications of a closed connection now start ahead of its reads, whatever it has left unread.

**Cost:** With several connections, one `poll` for each of them per write.

**Test:** `test_write_of_a_closed_connection_never_follows_a_newer_one` in `tests/regression/test_nbd_closed_connections.py`.
