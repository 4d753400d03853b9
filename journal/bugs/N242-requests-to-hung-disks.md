# N242: Requests to hung disks stopped the other disks of their connection

**Found by:** Suspected by an independent tester (a model), and reproduced in the simulator by a developer (a model).

**Symptom:** With two hung disks and a client that kept sending requests, a third disk of the server thread stopped answering that client.

**Cause:** A handler outlives its abandoned call. Each disk admitted 8,192 control requests, and at 16,384 handlers the server stops reading the connection.

**Fix:** While an operation of a disk is over 5 s old, each of its queues answers `Busy` beyond 256 requests.

**Cost:** Requests that arrive in the first 5 s of a hang count up to the usual limits.

**Test:** `RequestTest.RequestsToHungDisksDoNotReachTheHandlerLimitOfTheConnection`.
