"""The read threads of an agent, through both front ends."""

import pytest

from support.threads import count_thread_wakeups

LOAD = (
    "--yes", "--verify", "--expect-filled", "--bytes", "96M", "--sizes", "512,16K,64K,1M",
    "--read-percent", 80, "--flush-interval", 8, "--segment-size", "4K",
)


@pytest.mark.parametrize("protocol", ["nbd", "vhost-user-blk"])
def test_reads_are_correct_while_servers_pause_and_end(start_cluster, protocol):
    settings = {"agent.threads": "1", "agent.read_threads": "2", "cluster.tls": "true"}
    cluster = start_cluster(agent_count=1, settings=settings)
    cluster.run_command("volume", "create", "volume", "--size", "16M")
    uri = cluster.run_command("volume", "attach", "volume", "--protocol", protocol)["uri"]
    cluster.run_command("bench", uri, "--yes", "--fill")
    process_id = cluster.list_processes()["agent0"]["pid"]
    initial_counts = count_thread_wakeups(process_id, "firn-read")
    assert len(initial_counts) == 2

    cluster.run_command("bench", uri, *LOAD)
    for fault in ("pause", "resume", "kill"):
        cluster.inject_fault(fault, "server0")
        cluster.run_command("bench", uri, *LOAD)
    counts = count_thread_wakeups(process_id, "firn-read")
    assert all(count > initial + 10 for count, initial in zip(counts, initial_counts))
    cluster.terminate_process("agent0")
