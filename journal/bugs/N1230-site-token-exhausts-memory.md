# N1230: A site's token could exhaust the controller's memory

**Found by:** An independent tester (a model).

**Symptom:** Requests of 15 MiB that waited behind transfers grew the standby's controller to 2.8 GiB in 11 s.

**Cause:** The limit of request bytes was for each connection, connections were unlimited, and handlers outlive them.

**Fix:** The server of a site has limits of its own: 128 connections, frames of 1.5 MiB, and 2,048 running requests of 128 MiB in all, beyond which it answers `busy`. At most 64 chunks are decompressed at once.

**Cost:** Beyond 2,048 simultaneous requests, rounds are repeated after a second.

**Tests:** `RequestsOfAllConnectionsShareOneMemoryLimit` in `tests/simulation/scenarios/mirror_test.cc`.
