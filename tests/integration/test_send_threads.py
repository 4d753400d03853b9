"""The send and memory threads of an agent, through both front ends."""

import pytest

from support.threads import count_thread_wakeups

LOAD = (
    "--yes", "--verify", "--bytes", "64M", "--sizes", "512,16K,64K,1M", "--flush-interval", 8,
    "--segment-size", "4K",
)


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
