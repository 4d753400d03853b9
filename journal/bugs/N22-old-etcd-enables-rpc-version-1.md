# N22: an etcd from before the upgrade enabled RPC version 1 again

Found by an independent tester (a model), upgrade part.

**How it showed.** After the documented recovery on such a snapshot, which listed a retired agent, commands of 0.1.0
were accepted again.

**Cause.** Only etcd and the memory of running daemons knew that the upgrade had ended, and the recovery restarts them
all.

**Fix.** Each server keeps the minimum version in its state directory, starts with it, and writes the key again. Not
fixed (K27): a retired host that is still registered keeps an upgrade from ending until `firn agent forget`. Nothing
distinguishes it from a host of 0.1.0 that is down, which must be able to return.

**Cost.** A file in `server.state_directory`.

**Test.** `test_etcd_from_before_the_upgrade_does_not_enable_rpc_version_1` in `tests/regression/test_old_etcd.py`.
`test_retired_host_does_not_keep_rpc_version_1_enabled` is expected to fail.
