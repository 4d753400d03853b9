# K27: a retired host keeps RPC version 1 enabled

Already recorded by the developers (models).

**How it shows.** The upgrade from 0.1.0 does not end while a host that will never return is registered. `firn versions`
shows that version 1 is still accepted, and `firn agent forget` removes the host.

**Cause.** The upgrade ends only when every registered daemon runs version 2.

**Why commit 77667fd left it open.** A retired host and a host of 0.1.0 that is down leave the same records and are equally silent. The
second must be able to return, because a rolling upgrade may not cause errors in guests. No fix was implemented. Two were considered:

| Option | Verdict |
|---|---|
| Ignore a silent agent without attachments | Locks out an idle hypervisor that reboots, which is [N75](N75-lockout-of-0.1.0.md) without a loss of etcd |
| Ignore an agent after a long silence | The same lockout after a long repair, and version 1 stays enabled until then |

**No rule can end the upgrade.** The test of this bug and `test_volumes_widen_only_after_the_upgrade` both call `begin_upgrade()`, which leaves the same records
and the same silent agent. The first requires the upgrade to end within 2 s. The second requires it to last until that agent returns, 25 s
later. A rule sees the same input in both until the agent returns, so it fails one of them, and any longer timeout fails a later return.
Only the operator knows which applies. The promise of an upgrade without errors wins. N75 did not need such a rule, and is fixed.

**Review (model-labelled):** An independent reviewer (a model) found that the argument holds for the permanent end of the upgrade, which the test requires.
It does not exclude refusing version 1 while every agent of 0.1.0 is silent, and accepting it again when one registers in etcd. That would shorten
the exposure, and would lock out an agent that returns while etcd is down. It was not tried.

**Fix.** Version 1 is deleted, with the policy, the tracker, the servers' copies of agent records and the fallbacks for daemons of 0.1.0. That removes the
conflicting promise: a rolling upgrade from 0.1.0 passes through commit 77667fd. Two things remain for that commit. Daemons create `rpc/version_min`, without which it
accepts version 1 and refuses projects. Agents set `supports_widening`.

**Cost.** One read of etcd per daemon every 30 s, as before.

**Test.** `tests/regression/test_rpc_version.py`, `Version1Test`.
