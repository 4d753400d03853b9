# N540: QEMU 10.2 rejected the printed arguments of a vhost-user-blk disk

**Cause:** QEMU 9.2 added the chardev option `reconnect-ms`, and 10.2 removed `reconnect`. No form works with both 7.2 and 10.2.

| Option | Outcome |
|---|---|
| Print neither, because the holder keeps the connection | Rejected: a guest would never recover from the loss of both agent and holder |
| Only a flag | Rejected: the default would fail on new hosts, or break old ones |
| Ask the host's QEMU, with a flag to override | Chosen. The API runs on another host, so its callers pass `qemu_version` |

**Test:** `test_qemu_arguments_follow_the_version`. QEMU 10.2 itself was not available.
