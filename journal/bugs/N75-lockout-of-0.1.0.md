# N75: agents of 0.1.0 were locked out during an upgrade

Found by an independent tester (a model), upgrade part.

**How it showed.** The cluster stopped accepting RPC version 1 after a loss of etcd during the upgrade, and after an
agent had crashed and returned to 0.1.0. Volumes widened under such an agent.

**Cause.** An empty etcd looked like a new cluster. The key and the record of an upgraded agent outlived it.

**Fix.** A daemon that has seen an unfinished upgrade, which a server keeps in its state directory, does not end it on
an empty etcd until the rebuild is complete and every attachment's agent has registered. Every registered daemon must
also answer a request with version 2. Volumes widen only after the upgrade has ended. Servers save the agents' records, and a
rebuild during the upgrade restores them. So an idle agent that is down delays the end of the upgrade, as it does without a loss of etcd.

**Cost.** The upgrade ends only while every registered daemon runs. A server that missed `firn agent forget` can
restore that agent, which must then be forgotten again.

**Test.** `test_key_of_a_crashed_agent_does_not_finish_the_upgrade` and `test_volumes_widen_only_after_the_upgrade` in
`tests/regression/test_old_etcd.py`, and two tests about an unfinished upgrade in
`tests/unit/cli/rpc_version_tracker_test.cc`.
`test_loss_of_etcd_does_not_lock_out_an_idle_agent_of_the_previous_release` covers the idle agent.
