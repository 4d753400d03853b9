"""Live migrations under load, with a fault of either agent or of the cluster."""

import time

import nbd
import pytest

from support.polling import wait_until


def open_destination(volume, source):
    destination = volume.create_recorder()
    agent = "agent1" if source.attachment["agent"] == "agent0" else "agent0"
    destination.attach(agent, source_id=source.session.attachment_id)
    source.wait_for_writes(100)
    return destination


def finish_migration(volume, source, destination):
    """Returns a new load on the owner's agent, and whether that is the destination."""
    destination.stop_load()
    wait_until(lambda: not volume.get_status()["incoming_agent"], "the migration has ended")
    has_moved = destination.record_migration_outcome()
    destination.stop()
    return volume.start_load((destination if has_moved else source).attachment["agent"]), has_moved


def detach_attachment(cluster, recorder):
    cluster.run_command(
        "volume", "detach", "volume", "--force", "--attachment", recorder.session.attachment_id
    )


def test_faults_during_handover(cluster, create_volume, random_source):
    volume = create_volume(cluster, size="32M")
    source = volume.start_load()
    cluster.inject_fault("jitter", "all", "--max-ms", 10)  # A handover then takes about 0.2 s.
    faults = [
        ("kill", "source"), ("kill", "destination"), ("pause", "source"), ("kill", "etcd0"),
        ("power-loss", "server1"), ("power-loss", "source"), ("power-loss", "destination"),
    ]
    for fault, target in faults:
        destination = open_destination(volume, source)
        source.stop(wait_for_replies=True)
        destination.connect()
        volume.start_requests(destination)
        time.sleep(random_source.uniform(0, 0.2))
        agents = {"source": source, "destination": destination}
        process = agents[target].attachment["agent"] if target in agents else target
        cluster.inject_fault(fault, process)
        time.sleep(random_source.uniform(0, 0.3))
        cluster.inject_fault("resume" if fault == "pause" else "restart", process)
        loses_buffer = fault == "power-loss" and target in agents
        if target == "destination" and not loses_buffer:
            detach_attachment(cluster, source)  # The recorder does not reconnect.
        elif not loses_buffer:
            destination.wait_for_saved_writes(100)
        source, has_moved = finish_migration(volume, source, destination)
        assert has_moved or loses_buffer
    report = volume.check_history_after_power_loss(source.attachment["agent"])
    assert report.migration_count >= 5


def test_source_continues_after_cancellation_and_after_loss_of_destination(cluster, create_volume):
    volume = create_volume(cluster, size="32M")
    source = volume.start_load()
    attachment_id = source.session.attachment_id
    for loses_power in (False, True):
        destination = open_destination(volume, source)
        source.stop(wait_for_replies=True)
        destination.connect()
        if loses_power:
            cluster.inject_fault("power-loss", "agent1")
        detach_attachment(cluster, destination)
        source, has_moved = finish_migration(volume, source, destination)
        assert not has_moved and source.session.attachment_id == attachment_id
    assert volume.check_history().failed_migration_count == 2


def test_destination_is_refused_after_source_lost_writes(cluster, create_volume):
    volume = create_volume(cluster, size="32M")
    source = volume.start_load()
    destination = open_destination(volume, source)
    cluster.pause_processes(cluster.server_names)
    time.sleep(0.5)
    cluster.inject_fault("power-loss", "agent0")
    source.stop()
    cluster.inject_faults("resume", cluster.server_names)
    cluster.inject_fault("restart", "agent0")
    volume.open_session("agent0").stop()
    with pytest.raises((nbd.Error, ConnectionError)):
        destination.connect()
    assert "has ended" in cluster.run_refused_command(
        "volume", "attach", "volume", "--agent", "agent1", "--migrate-from",
        source.session.attachment_id,
    )
    volume.check_history()
