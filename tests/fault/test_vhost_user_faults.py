"""Faults under load on vhost-user-blk. --fault-protocol runs the other fault tests on it too."""

import time

import pytest

from fault import test_agent_faults, test_migration_faults


@pytest.fixture
def protocol():
    return "vhost-user-blk"


@pytest.mark.parametrize("has_holder", [True, False])
def test_requests_in_flight_survive_restarts(
    cluster, create_volume, flush_mode, random_source, has_holder
):
    """One history continues across all restarts, and ends with a power loss just after one."""
    if not has_holder:
        cluster.kill_holders()
    volume = create_volume(cluster, flush_mode=flush_mode, size="32M")
    recorder = volume.start_load()
    recorder.connection.enable_reconnects()
    cluster.inject_fault("jitter", "all", "--max-ms", 20)
    for round_index in range(4):
        recorder.wait_for_writes(random_source.randint(1, 200))
        with recorder.expect_agent_restart():
            if round_index % 2:
                # Reads and durable flushes are then pending, and later requests have passed them.
                cluster.pause_processes(cluster.server_names)
                time.sleep(0.5)
                cluster.inject_fault("kill", "agent0")
                cluster.inject_faults("resume", cluster.server_names)
            elif round_index:
                cluster.terminate_process("agent0")
            else:
                cluster.inject_fault("kill", "agent0")
            if has_holder:
                recorder.connection.record_agent_outage()
            cluster.inject_fault("restart", "agent0")
    recorder.wait_for_writes(1)
    assert recorder.connection.interrupted_request_count > 0
    assert (recorder.connection.disconnection_count == 0) == has_holder
    assert recorder.connection.error_count == 0
    assert volume.check_history_after_power_loss().unclean_recovery_count == 1


def test_lost_attachment_is_refused_permanently(cluster, create_volume):
    test_agent_faults.test_lost_attachment_is_refused_permanently(cluster, create_volume)


def test_stale_writer_is_fenced(cluster, create_volume):
    test_agent_faults.test_stale_writer_is_fenced(cluster, create_volume, "fast", "partition")


def test_destination_is_refused_after_source_lost_writes(cluster, create_volume):
    test_migration_faults.test_destination_is_refused_after_source_lost_writes(
        cluster, create_volume
    )
