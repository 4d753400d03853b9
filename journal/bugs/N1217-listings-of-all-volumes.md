# N1217: concurrent API requests multiplied the listings of all volumes

**Found by:** an independent tester (a model).

**How it showed.** With 3,000 volumes, 16 concurrent resizes under a quota completed 2 per second, and one took 56 s. Requests with unknown ids kept etcd busy.

**Cause.** Each check of a quota, and each unknown id, lists all volume records. Of concurrent additions to a project one commits, and all others listed again, in no order.

**Fix.** Requests with unknown ids share a listing that began after they arrived, and an API process runs one at a time. After a conflict, its additions to a project
wait in a FIFO queue, as creations already do in the controller. Every check still uses its own current listing, so the quota is as exact as before, also on an old etcd.

With 3,000 records of 1.8 KB and 16 clients, one run each on a loaded machine:

| Request | Per second | Slowest | CPU time of etcd per request |
|---|---|---|---|
| Unknown id, before | 16 | 1.5 s | 55 ms |
| Unknown id, after | 43 | 0.4 s | 14 ms |
| Resize, before | 2.1 | 14.8 s | 487 ms |
| Resize, after | 5.7 | 3.1 s | 118 ms |

A cache of records or of the charge was rejected: an older etcd reuses revisions, so nothing cheap proves it current. Backoff would have kept the starvation.

**Cost.** A request with an unknown id may wait for two listings. A single check still costs one listing, 0.2 s here, and separate processes do not share the queue.

**Test.** `tests/regression/test_api_listings.py`. Its last test is the expected failure of the remaining listing.
