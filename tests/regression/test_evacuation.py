"""`agent evacuate` keeps a guest's volumes together, and works after a loss of etcd."""

from support.etcd_recovery import begin_recovery, wait_for_labels


def test_volumes_of_a_guest_get_one_destination(start_cluster):
    """N1310."""
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=3, disk_size="8G")
    for name in ["vm1-data", "vm1-log", "vm2-data", "vm2-log", "vm3-data", "vm3-log"]:
        cluster.run_command("volume", "create", name, "--size", "1M")
        # An interrupted evacuation has already moved the last volume.
        cluster.run_command("volume", "attach", name, "--guest", name[:3],
                            "--agent", "agent2" if name == "vm3-log" else "agent0")
    cluster.inject_fault("power-loss", "agent0")
    rows = cluster.run_command(
        "agent", "evacuate", "agent0", "--to", "agent1,agent2", "--force", "--yes")["volumes"]
    assert {row["name"]: row["agent"] for row in rows} == {
        "vm1-data": "agent1", "vm1-log": "agent1", "vm2-data": "agent2", "vm2-log": "agent2",
        "vm3-data": "agent2"}


def test_agent_that_etcd_has_lost_is_evacuated_by_force(small_cluster):
    """N1312."""
    cluster = small_cluster
    cluster.run_command("volume", "create", "data", "--size", "1M")
    cluster.run_command("volume", "attach", "data", "--agent", "agent1")
    wait_for_labels(cluster)
    cluster.inject_fault("power-loss", "agent1")
    begin_recovery(cluster)
    cluster.run_command("metadata", "rebuild", "--yes")
    cluster.inject_faults("restart", ["controller0", "agent0"])
    assert "pass --force" in cluster.run_refused_command("agent", "evacuate", "agent1", "--yes")
    assert "no agent named" in cluster.run_refused_command(
        "agent", "evacuate", "agent7", "--force", "--yes")
    [row] = cluster.run_command("agent", "evacuate", "agent1", "--force", "--yes")["volumes"]
    assert row["state"] == "detached"
    cluster.run_command("volume", "attach", "data", "--agent", "agent0")
