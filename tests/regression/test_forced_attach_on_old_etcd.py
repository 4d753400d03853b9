"""A forced attach whose volume has an attachment that only the disks know."""

from support.block_io import open_export, verify_pattern, write_pattern
from support.etcd_recovery import replace_etcd, run_etcdctl, save_undetectable_etcd_copy
from support.polling import wait_until
from support.units import MIB


def test_forced_attach_replaces_an_attachment_that_is_restored_meanwhile(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1)
    cluster.run_command("volume", "create", "volume", "--size", "8M", "--flush-mode", "durable")
    copy_directory = save_undetectable_etcd_copy(cluster)
    first = cluster.run_command("volume", "attach", "volume", "--agent", "agent0")
    with open_export(first["uri"]) as handle:
        write_pattern(handle, 1, MIB)
        handle.flush()
    cluster.inject_fault("kill", "controller0")
    cluster.inject_fault("pause", "agent0")
    replace_etcd(cluster, copy_directory)

    attach = cluster.start_command("volume", "attach", "volume", "--agent", "agent1", "--force")
    wait_until(
        lambda: '"outdated":true' in run_etcdctl(cluster, "get", "--prefix", "/firn"),
        "the attach has marked the record as outdated",
    )
    cluster.inject_fault("restart", "controller0")
    second = attach.wait_for_result()

    assert second["generation"] > first["generation"]
    with open_export(second["uri"]) as handle:
        verify_pattern(handle, 1, MIB)
