# N218: One disabled vhost-user queue stopped all others

**Found by** a developer (a model), from a lead that came from reading the code.

**How it showed.** A front end started two queues and enabled one. No request completed. QEMU enables all of its queues.

**Cause.** The agent waited for the last queue to be enabled.

**Fix.** After 500 ms without a message it serves the enabled queues. It also completes the requests that it had already taken from a disabled one, so they keep their order.

**Cost.** Such a front end waits 500 ms after each change of its queues or memory.

**Test.** `tests/regression/test_vhost_user_memory.py::test_disabled_queue_does_not_stop_the_enabled_one`, and `QueueProcessorTest.CompletesOnlyThePendingRequestsOfADisabledQueue`.
