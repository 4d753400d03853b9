"""`volume list --agent` and `agent evacuate`."""

from support.block_io import open_export, verify_pattern, write_pattern
from support.units import MIB


def list_names(cluster, agent_name):
    volumes = cluster.run_command("volume", "list", "--agent", agent_name)
    return sorted(volume["name"] for volume in volumes)


def test_evacuation_recovers_every_volume_of_a_dead_agent(start_cluster):
    cluster = start_cluster(agent_count=3)
    names = [f"volume{index}" for index in range(6)]
    for seed, name in enumerate(names):
        with open_export(cluster.attach_new_volume(name, "8M")["uri"]) as handle:
            write_pattern(handle, seed, 2 * MIB)
        cluster.run_command("volume", "sync", name)
    cluster.run_command("volume", "create", "other", "--size", "8M")
    other = cluster.run_command("volume", "attach", "other", "--agent", "agent1")
    assert (list_names(cluster, "agent0"), list_names(cluster, "agent1")) == (names, ["other"])
    assert "agent9" in cluster.run_refused_command("volume", "list", "--agent", "agent9")
    assert "--force" in cluster.run_refused_command("agent", "evacuate", "agent0", "--yes")

    cluster.inject_fault("power-loss", "agent0")
    assert "--yes" in cluster.run_refused_command("agent", "evacuate", "agent0")
    cluster.run_refused_command("agent", "evacuate", "agent0", "--to", "agent9", "--yes")
    result = cluster.run_command("agent", "evacuate", "agent0", "--to", "agent2", "--yes")
    assert (list_names(cluster, "agent0"), list_names(cluster, "agent2")) == ([], names)
    for seed, volume in enumerate(result["volumes"]):
        assert volume["recovered_epoch"] == 1
        with open_export(volume["uri"]) as handle:
            verify_pattern(handle, seed, 2 * MIB)

    cluster.run_command("snapshot", "create", "other@backup")
    cluster.run_command("volume", "attach", "other@backup", "--agent", "agent2")
    cluster.run_command(
        "volume", "attach", "other", "--agent", "agent2", "--migrate-from", other["attachment_id"])
    cluster.inject_fault("power-loss", "agent2")
    result = cluster.run_command("agent", "evacuate", "agent2", "--yes")
    states = {volume["name"]: volume["state"] for volume in result["volumes"]}
    assert states == dict.fromkeys(names, "detached") | {"other": "not_owned"}
    assert cluster.get_volume_status("other")["attachment_id"] == other["attachment_id"]
    assert cluster.run_command("agent", "evacuate", "agent2")["volumes"] == []
    for seed, name in enumerate(names):
        attachment = cluster.run_command("volume", "attach", name, "--agent", "agent1")
        with open_export(attachment["uri"]) as handle:
            verify_pattern(handle, seed, 2 * MIB)
