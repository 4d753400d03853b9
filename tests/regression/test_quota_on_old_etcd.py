"""An old copy of etcd's data directory has too low a charge (N680)."""

import pytest

from integration.test_projects import create_project
from regression.test_old_etcd import (
    FIRST_SERVERS, LAST_SERVERS, run_without_servers, wait_for_missing_disks,
)
from regression.test_provisioned_quota import create_in_project, list_sizes
from support.etcd_gate import EtcdGate
from support.etcd_recovery import begin_recovery, replace_etcd, save_etcd_copy
from support.units import MIB


@pytest.mark.parametrize("action", ["resize", "set", "import", "create"])
def test_project_does_not_grow_before_a_server_has_checked_etcd(small_cluster, tmp_path, action):
    cluster = small_cluster
    create_project(cluster, "acme", 3 * MIB)
    for name in ("first", "second"):
        create_in_project(cluster, name, MIB)
    cluster.run_command("volume", "create", "outside", "--size", MIB)
    (tmp_path / "raw").write_bytes(bytes(2 * MIB))
    etcd_gate = EtcdGate(cluster)
    for name in cluster.server_names:
        etcd_gate.restart_behind_gate(name)
        cluster.wait_for_disk(f"{name}/disk0", "up")
    copy_directory = save_etcd_copy(cluster)
    cluster.run_command("volume", "resize", "first", "--size", 2 * MIB)
    etcd_gate.close()  # The servers cannot connect to the next etcd, so none marks it.
    replace_etcd(cluster, copy_directory)

    cluster.run_refused_command("volume", action, *{
        "resize": ["second", "--size", 2 * MIB],
        "set": ["outside", "--project", "acme"],
        "import": [tmp_path / "raw", "second", "--replace", "--yes"],
        "create": ["new", "--size", MIB, "--project", "acme"],
    }[action])
    # The controller may have restored the size of `first` from the disks by now.
    assert list_sizes(cluster) | {"first": 2 * MIB} == {"first": 2 * MIB, "second": MIB}


def test_servers_that_missed_a_resize_do_not_confirm_the_charge(start_cluster):
    cluster = start_cluster(server_count=7, disks_per_server=1, agent_count=1)
    majority_names = [*LAST_SERVERS, "server6"]
    create_project(cluster, "acme", 3 * MIB)
    run_without_servers(cluster, majority_names, lambda: cluster.run_command(
        "volume", "create", "outside", "--size", 2 * MIB, "--stripe-width", 3))
    cluster.inject_faults("kill", FIRST_SERVERS)
    wait_for_missing_disks(cluster, FIRST_SERVERS)
    create_in_project(cluster, "first", MIB)
    copy_directory = save_etcd_copy(cluster)
    cluster.run_command("volume", "resize", "first", "--size", 2 * MIB)
    begin_recovery(cluster, copy_directory, majority_names)
    message = cluster.run_refused_command("volume", "set", "outside", "--project", "acme")
    assert "the charge of project 'acme' is unknown" in message
