# N1173: A leader without links to the servers kept the lead

**Found by:** An independent tester (a model).

**Symptom:** The leader reached etcd but no server, and a standby reached everything. No volume could be created, a failed disk was not replaced, and the health was `ok`.

**Cause:** The election depended only on etcd, and the health only on the command's own probes.

**Fix:** While the records show most servers as missing, a standby probes the disks itself. If half of the servers answer it for `takeover_timeout`, it takes over.
`firn status` reports `disk_unreachable` for disks that answer the command, and that the leader has recorded as missing.

| Option | Verdict |
|---|---|
| An isolated leader resigns | It cannot tell its isolation from an outage. The lead would rotate throughout one, and each change would end the repairs of disks that the operator has declared lost |
| The leader publishes its isolation | The disk records already do, also those that a leader of 0.2.0 writes |
| **A standby takes over on the evidence of its own probes** | Chosen |

**Cost:** While most servers are down, each standby probes every disk at most once a second.

**Test:** `IsolatedLeaderTest`, in `tests/unit/controller/election_test.cc`.
