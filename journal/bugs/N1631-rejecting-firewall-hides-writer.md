# N1631: `disk declare-lost` takes a rejecting firewall for a stopped server (open)

**Found by:** An independent tester (a model).

**Symptom:** A packet filter with the verdict `reject` separated a writer and two members of its column from the other hosts. `declare-lost` accepted both running disks without `--powered-off`.
That bypasses the guard of [N1100](N1100-replaced-writer-on-restarted-members.md). No lost write was shown.

**Cause:** `check_disk_unreachable` takes `ECONNREFUSED` as proof that the disk is down. An ICMP "port unreachable" from a filter causes the same error.

**Status:** Open; no fix was built. The manual now states the condition. Two were considered:

- Asking the agent after a refusal does not help, because the same filter rejects that connection, as the host of a stopped agent would.
- Distrusting refusals would require `--powered-off` whenever an agent and two servers have merely stopped.

**Test:** None. On loopback without a packet filter, a rejected connection cannot be produced for one client alone.
