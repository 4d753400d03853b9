"""The send, fill and memory threads of an agent, and the job threads of a server."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.polling import wait_until
from support.threads import count_thread_wakeups

LOAD = (
    "--yes", "--verify", "--bytes", "64M", "--sizes", "512,16K,64K,1M", "--flush-interval", 8,
    "--segment-size", "4K",
)
FILL_SETTINGS = {"agent.send_threads": "4", "agent.poll_duration": "200us"}
# Writes that overlap wait for each other, which is a backlog at any speed of the client.
BACKLOG = ("--depth", 128, "--pattern", "zipf")


@pytest.mark.parametrize("protocol", ["nbd", "vhost-user-blk"])
def test_writes_are_correct_while_servers_pause_and_end(start_cluster, protocol):
    settings = {"agent.threads": "2", "agent.send_threads": "3", "cluster.tls": "true"}
    cluster = start_cluster(agent_count=1, settings=settings)
    cluster.run_command("volume", "create", "volume", "--size", "32M")
    uri = cluster.run_command("volume", "attach", "volume", "--protocol", protocol)["uri"]
    process_id = cluster.list_processes()["agent0"]["pid"]
    initial_counts = count_thread_wakeups(process_id, "firn-send")
    assert len(initial_counts) == 3

    cluster.run_command("bench", uri, *LOAD)
    for fault in ("pause", "resume", "kill"):
        cluster.inject_fault(fault, "server0")
        cluster.run_command("bench", uri, *LOAD)
    assert sum(count_thread_wakeups(process_id, "firn-send")) > sum(initial_counts) + 10
    cluster.run_command("volume", "detach", "volume")
    assert count_thread_wakeups(process_id, "firn-memory")
    cluster.terminate_process("agent0")


def test_fill_threads_copy_only_during_a_backlog(start_cluster):
    cluster = start_cluster(agent_count=1, settings=FILL_SETTINGS)
    cluster.run_command("volume", "create", "volume", "--size", "32M")
    uri = cluster.run_command("volume", "attach", "volume", "--protocol", "vhost-user-blk")["uri"]
    process_id = cluster.list_processes()["agent0"]["pid"]
    initial_counts = count_thread_wakeups(process_id, "firn-fill")
    assert len(initial_counts) == 2

    load = ("bench", uri, "--yes", "--verify", "--bytes", "32M", "--segment-size", "4K")
    cluster.run_command(*load, "--depth", 1)
    assert count_thread_wakeups(process_id, "firn-fill") == initial_counts

    def has_load_woken_a_thread():
        cluster.run_command(*load, *BACKLOG)
        return sum(count_thread_wakeups(process_id, "firn-fill")) > sum(initial_counts)

    wait_until(has_load_woken_a_thread, "a fill thread has run")


def test_agent_is_killed_while_fill_threads_copy(start_cluster):
    cluster = start_cluster(agent_count=1, settings=FILL_SETTINGS)
    cluster.run_command("volume", "create", "volume", "--size", "32M")
    uri = cluster.run_command("volume", "attach", "volume", "--protocol", "vhost-user-blk")["uri"]
    for _ in range(2):
        process_id = cluster.list_processes()["agent0"]["pid"]
        initial_count = sum(count_thread_wakeups(process_id, "firn-fill"))
        with ThreadPoolExecutor() as executor:
            load = executor.submit(
                cluster.run_command, "bench", uri, "--yes", "--verify", "--bytes", "256M", *BACKLOG
            )
            wait_until(
                lambda: sum(count_thread_wakeups(process_id, "firn-fill")) > initial_count
                or load.done(),
                "a fill thread has run",
            )
            cluster.inject_fault("kill", "agent0")
            cluster.inject_fault("restart", "agent0")
            assert load.result()["total"]["write"]["count"] > 0


def test_loaded_servers_relay_and_compact_correctly(start_cluster):
    settings = {
        "cluster.tls": "true", "agent.replication": "relay", "agent.busy_space_ratio": "1.25",
        "agent.space_slack_bytes": "0",
    }
    # A stream that injects faults never receives in a job.
    cluster = start_cluster(agent_count=1, server_count=3, settings=settings, injects_faults=False)
    cluster.run_command("volume", "create", "volume", "--size", "32M")
    uri = cluster.run_command("volume", "attach", "volume")["uri"]
    cluster.run_command("bench", uri, "--yes", "--verify", "--bytes", "256M", "--sizes", "64K,256K")
    assert count_thread_wakeups(cluster.list_processes()["server0"]["pid"], "firn-job")
    cluster.terminate_process("server0")
