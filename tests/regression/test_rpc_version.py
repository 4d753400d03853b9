"""No state of etcd enables RPC protocol version 1, whose frames are not authenticated."""

from support.etcd_recovery import run_etcdctl
from support.polling import wait_until
from support.rpc_frames import accepts_rpc_version_1


def test_retired_host_does_not_keep_rpc_version_1_enabled(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1)
    keys = run_etcdctl(cluster, "get", "--prefix", "--keys-only", "/firn").split()
    key = next(key for key in keys if key.endswith("/rpc/version_min"))
    running_names = [*cluster.server_names, "controller0", "agent0"]
    # The state of an upgrade from 0.1.0 in which agent1 never returns.
    cluster.inject_faults("kill", [*running_names, "agent1"])
    for path in cluster.directory.glob("server*/rpc-version-min-*"):
        path.unlink()
    run_etcdctl(cluster, "del", key)
    cluster.inject_faults("restart", running_names)
    assert [name for name in running_names if accepts_rpc_version_1(cluster, name)] == []
    wait_until(lambda: run_etcdctl(cluster, "get", key), "commit 77667fd would refuse it too")
    cluster.run_command("project", "create", "tenant")
