# K27: a retired host keeps RPC version 1 enabled (open)

Already recorded by the developers (models).

**How it shows.** The upgrade from 0.1.0 does not end while a host that will never return is registered. `firn versions`
shows that version 1 is still accepted, and `firn agent forget` removes the host.

**Cause.** The upgrade ends only when every registered daemon runs version 2.

**Why it is open.** A retired host and a host of 0.1.0 that is down leave the same records and are equally silent. The
second must be able to return, because a rolling upgrade may not cause errors in guests. No fix was implemented. Two were considered:

| Option | Verdict |
|---|---|
| Ignore a silent agent without attachments | Locks out an idle hypervisor that reboots, which is [N75](bug-N75-lockout-of-0.1.0.md) without a loss of etcd |
| Ignore an agent after a long silence | The same lockout after a long repair, and version 1 stays enabled until then |

The expected failures of K27 and N75 ask for opposite results for the same stopped agent. Only the operator knows which applies.

**Test.** `test_retired_host_does_not_keep_rpc_version_1_enabled` in `tests/regression/test_old_etcd.py` is expected to fail.
