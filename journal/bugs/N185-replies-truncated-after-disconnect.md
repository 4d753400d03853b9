# N185: NBD replies were truncated 5 s after DISC

**Found by** an independent tester (a model), clients part.

**How it showed.** A client sent a read of 32 MiB and `DISC`, and began to receive 7 s later. The reply was incomplete.

**Cause.** The timeout for the last replies of a failed handshake also applied after `DISC`.

**Fix.** The replies wait until the client receives them or closes, or until another client has waited 8 s for the connection slot.

**Cost.** A client that sends `DISC`, and neither receives nor closes, stays connected, so a detach needs `--force`.

**Test.** `tests/regression/test_nbd_closed_connections.py::test_replies_after_disconnect_wait_until_another_client_needs_the_slot`.
