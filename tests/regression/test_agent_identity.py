"""Agents that start under a new name, or on a full file system."""

from support.agent_process import get_agent_states, read_command_line, run_agent
from support.polling import wait_until


def test_renamed_agent_does_not_answer_for_its_old_name(small_cluster):
    cluster = small_cluster
    cluster.attach_new_volume("data", "1M")
    cluster.run_command("volume", "create", "other", "--size", "1M")
    command = read_command_line(cluster, "agent0")
    command = [word.replace("name=agent0", "name=renamed") for word in command]
    command = ["renamed" if word == "agent0" else word for word in command]
    cluster.inject_fault("power-loss", "agent0")
    with run_agent(cluster, command):
        wait_until(lambda: get_agent_states(cluster).get("renamed") == "up", "the agent answers")
        assert get_agent_states(cluster)["agent0"] == "down"
        message = cluster.run_refused_command("volume", "attach", "other", "--agent", "agent0")
        assert "renamed" in message
        cluster.run_command("agent", "evacuate", "agent0", "--yes")
        cluster.run_command("agent", "forget", "agent0")


def test_agent_resumes_when_it_can_write_no_file(small_cluster):
    cluster = small_cluster
    cluster.attach_new_volume("data", "1M")
    command = read_command_line(cluster, "agent0")
    cluster.inject_fault("kill", "agent0")
    with run_agent(cluster, ["prlimit", "--fsize=0", *command]):
        assert cluster.run_command("volume", "sync", "data")["durable_epoch"] == 1
