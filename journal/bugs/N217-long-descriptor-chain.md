# N217: A chain of more than 256 descriptors stopped a vhost-user-blk device

**Found by** a developer (a model), from a lead that came from reading the code.

**How it showed.** A driver without a segment limit sent a request with 1,024 buffers on a queue of that size. It never completed.

**Cause.** The agent's limit was twice the advertised number of segments, but virtio limits such a driver only by the size of its queue.

**Fix.** The limit is the largest queue size.

**Cost.** The segment lists of one device can take 8 MiB instead of 2 MiB.

**Test.** `tests/regression/test_vhost_user_memory.py::test_chain_with_as_many_buffers_as_the_queue_has_entries_succeeds`.
