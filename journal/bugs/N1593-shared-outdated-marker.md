# N1593: One outdated guest made the service destroy every user of a snapshot

**Found by:** An independent tester (a model), by reading. A test that creates the marker itself confirmed it.

**Symptom:** Two domains shared the vhost-user-blk socket of a snapshot. With an `.outdated` marker on it, the service destroyed both.

**Cause:** The marker names the socket, and not the client that the agent blocks.

**Fix:** For a socket without a volume's name, the service also requires that a monitor command of the domain has been blocked for 3 s.
A process id in the marker would not hold across PID namespaces.

**Cost:** Such a domain ends 3 s later. A healthy user whose monitor is blocked for another reason at that time is still destroyed.

**Test:** `test_outdated_marker_of_a_shared_snapshot_ends_only_the_blocked_domain` in `tests/regression/test_libvirt_release.py`.
