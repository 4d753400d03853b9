# N1187: Two busy vhost-user-blk devices stopped every volume of a thread

**Found by:** An independent tester (a model).

**Symptom:** While two devices kept their queues full of invalid requests, a read of a third volume took 15 s, the whole load.

**Cause:** An iteration of the event loop polled the queues between tasks until no task was ready. One device's batch made the next poll due, which woke both again.
Valid requests end that cycle in the scheduler, but those that the front end answers itself never reached it, or the rate limits.

**Fix:** An iteration stops polling 200 µs after its first poll. Both front ends charge each request that they answer to the scheduler and to the rate limit, and vhost-user-blk
also charges a valid request for descriptors beyond its pages. An export has its own scheduler group for that, because it can outlive its volume, so a hostile guest can get two shares of a thread.

**Cost:** In an iteration that lasts longer than that, a new request waits for its end. With the tester's load, the neighbour's longest read took 50 ms on an overloaded machine.

**Test:** `PollSourceTest.SeveralBusyClientsDoNotKeepTheIterationFromEnding`, `QueueProcessorTest.ChargesTheRequestsThatDoNotReachTheDevice` and `InvalidRequestTest`.
