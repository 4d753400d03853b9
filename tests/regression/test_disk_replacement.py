"""`disk replace` reports three copies only if their disks respond."""

import signal
import time

from support.polling import wait_until


def test_replacement_waits_for_a_member_that_has_just_stopped(start_cluster):
    """N1340."""
    cluster = start_cluster(server_count=4, disks_per_server=1, agent_count=1)
    cluster.run_command("volume", "create", "data", "--size", "1M", "--stripe-width", 3)

    def list_members():
        return cluster.get_volume_status("data")["columns"][0]["disks"]

    old, other, _ = list_members()
    server_name = other["name"].split("/")[0]
    # The command has begun its wait, and resumes after the move, when a member has stopped.
    cluster.inject_fault("kill", "controller0")
    replacement = cluster.start_command("disk", "replace", old["id"], "--yes")
    wait_until(lambda: cluster.get_disk(old["name"], "up")["mode"] == "draining", "it drains")
    replacement.send_signal(signal.SIGSTOP)
    try:
        cluster.inject_fault("restart", "controller0")
        wait_until(lambda: old["id"] not in str(list_members()), "the column has moved")
        cluster.wait_for_redundancy()
        cluster.inject_fault("kill", server_name)
    finally:
        replacement.send_signal(signal.SIGCONT)
    time.sleep(4)
    assert replacement.is_running(), replacement.wait_for_output()
    cluster.inject_fault("restart", server_name)
    replacement.wait_for_result()
