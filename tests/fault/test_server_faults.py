"""Faults of servers, of the network and of the control plane under load."""

import time

import pytest

from fault.history.checker import UNDURABLE_BYTES_MAX
from fault.history.session import Request
from fault.history.workload import Workload
from support.block_io import open_export, verify_pattern, write_pattern
from support.dev_cluster import FREQUENT_MAINTENANCE
from support.polling import wait_until
from support.units import KIB, MIB

# (fault, the fault that ends it)
SERVER_FAULTS = {
    "kill": (("kill", "server1"), ("restart", "server1")),
    "power-loss": (("power-loss", "server1"), ("restart", "server1")),
    "pause": (("pause", "server1"), ("resume", "server1")),
    "partition": (("partition", "server1"), ("heal",)),
    "stall": (("stall", "server1/disk0", "--seconds", 5), ("heal",)),
    "slow": (("slow", "server1/disk0", "--delay-ms", 500), ("heal",)),
    "jitter": (("jitter", "all", "--max-ms", 20), ("heal",)),
}


@pytest.mark.parametrize("fault", SERVER_FAULTS)
def test_volume_serves_during_server_fault(
    start_cluster, replication_settings, create_volume, fault
):
    cluster = start_cluster(settings=replication_settings)
    volumes = [create_volume(cluster, mode, flush_mode=mode) for mode in ("fast", "durable")]
    recorders = [volume.start_load() for volume in volumes]
    assert not volumes[0].get_status()["multi_volume_client"]
    for arguments in SERVER_FAULTS[fault]:
        cluster.inject_fault(*arguments)
        for recorder in recorders:
            recorder.wait_for_saved_writes(1000)
    # Recovery must also work while the fault lasts.
    cluster.inject_fault(*SERVER_FAULTS[fault][0])
    recorders[0].wait_for_writes()
    cluster.inject_fault("power-loss", "agent0")
    for volume in volumes:
        volume.check_history("agent1", force=True)
    cluster.inject_fault(*SERVER_FAULTS[fault][1])
    cluster.wait_for_redundancy()


def test_power_loss_of_every_node_with_one_disk_wiped(
    start_cluster, replication_settings, create_volume, flush_mode, random_source
):
    cluster = start_cluster(settings=replication_settings)
    volume = create_volume(cluster, flush_mode=flush_mode)
    for disk_name in random_source.sample(cluster.disk_names, 3):
        volume.start_load().wait_for_saved_writes()
        time.sleep(random_source.uniform(0, 1))
        cluster.cut_all_power()
        volume.stop_sessions()
        cluster.inject_fault("wipe", disk_name)
        cluster.start()
        recorder = volume.start_load()
        cluster.replace_disk(disk_name)
        recorder.stop(wait_for_replies=True)
    assert volume.check_history().unclean_recovery_count == 3


def test_equally_slow_disks_keep_three_copies(start_cluster, replication_settings, create_volume):
    """Otherwise overload and one later disk loss would leave columns with one active member."""
    cluster = start_cluster(settings=replication_settings)
    volume = create_volume(cluster)
    recorder = volume.start_load()
    for _ in range(3):
        cluster.inject_faults("slow", cluster.disk_names, "--delay-ms", 300)
        time.sleep(2)
        cluster.inject_fault("heal")
        recorder.wait_for_saved_writes()
    versions = [column["version"] for column in volume.get_status()["columns"]]
    assert set(versions) == {1}, f"the membership of columns has changed: versions={versions}"
    volume.check_history()


def test_three_servers_keep_writing_with_one_down(
    start_cluster, replication_settings, create_volume, flush_mode
):
    cluster = start_cluster(server_count=3, settings=replication_settings)
    volume = create_volume(cluster, flush_mode=flush_mode)
    recorder = volume.start_load()
    for server in cluster.server_names:
        cluster.inject_fault("power-loss", server)
        recorder.wait_for_saved_writes(1000)
        status = cluster.get_cluster_status()
        assert status["health"] == "degraded" and status["degraded_column_count"] > 0
        cluster.inject_fault("restart", server)
        cluster.wait_for_redundancy()
    cluster.inject_fault("power-loss", "server0")
    recorder.wait_for_writes()
    volume.check_history_after_power_loss()


def test_catch_up_copies_only_what_was_missed(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1)
    with open_export(cluster.attach_new_volume("volume", "1G")["uri"]) as handle:
        write_pattern(handle, 1, 256 * MIB)
        cluster.run_command("volume", "sync", "volume")
        cluster.wait_for_redundancy()
        cluster.inject_fault("kill", "server2")
        write_pattern(handle, 2, 32 * MIB, start=256 * MIB)
        cluster.run_command("volume", "sync", "volume")
        assert cluster.get_cluster_status()["degraded_column_count"] > 0
        cluster.inject_fault("restart", "server2")
        cluster.wait_for_redundancy()
        # The counter starts at 0 when the server starts.
        assert 32 * MIB <= cluster.get_disk("server2/disk0", "up")["copied_bytes"] < 64 * MIB

        # Only server2 can answer these reads.
        cluster.inject_fault("corrupt", "server0/disk0")
        cluster.inject_fault("kill", "server1")
        verify_pattern(handle, 1, 256 * MIB)
        verify_pattern(handle, 2, 32 * MIB, start=256 * MIB)


def wait_until_acknowledgements_stop(volume, recorder):
    """Requires that no limit on space or memory stops them before the limits of P3 or the lease."""
    reasons = [""]

    def has_stopped():
        write_count = recorder.connection.acknowledged_write_count
        end_time = time.monotonic() + 3
        while time.monotonic() < end_time:
            # An expired lease hides every other reason.
            if (reason := volume.get_status()["backpressure_reason"]) != "lease_expired":
                reasons.append(reason)
            time.sleep(0.2)
        return recorder.connection.acknowledged_write_count == write_count

    wait_until(has_stopped, "acknowledgements stop")
    assert reasons[-1] not in ("memory_limit", "reserve_limit", "cluster_full", "buffer_full")


# With less, the disks' reserve or the volume's headroom stops writes below UNDURABLE_BYTES_MAX.
LIMIT_DISK_SIZE = "8G"
LIMIT_SETTINGS = {"agent.space_slack_bytes": "1G"}
WRITE_KINDS = (("write", 90), ("flush", 10))
LIMIT_WORKLOADS = {
    "bytes": Workload(kinds=WRITE_KINDS, sizes=((1 * MIB, 8 * MIB, 1),), queue_depth=8),
    "age": Workload(kinds=WRITE_KINDS, sizes=((512, 16 * KIB, 1),)),
}


@pytest.mark.parametrize("limit", LIMIT_WORKLOADS)
@pytest.mark.parametrize("fault", ["partition", "stall"])
def test_acknowledgements_stop_at_limit_and_resume(
    start_cluster, replication_settings, create_volume, limit, fault
):
    settings = {**replication_settings, **LIMIT_SETTINGS}
    cluster = start_cluster(disk_size=LIMIT_DISK_SIZE, settings=settings)
    volume = create_volume(cluster, workload=LIMIT_WORKLOADS[limit])
    recorder = volume.start_load()
    if fault == "stall":
        cluster.inject_faults("stall", cluster.disk_names, "--seconds", 25)
    else:
        cluster.inject_faults("partition", cluster.server_names)
    wait_until_acknowledgements_stop(volume, recorder)
    write_count = recorder.connection.acknowledged_write_count
    names = ["agent0", *cluster.server_names]
    resident_bytes = {name: cluster.get_resident_bytes(name) for name in names}
    time.sleep(6)
    status = volume.get_status()
    assert 0 < status["undurable_bytes"] <= UNDURABLE_BYTES_MAX and status["backpressure_reason"]
    assert recorder.connection.acknowledged_write_count == write_count
    for name in names:
        growth_bytes = cluster.get_resident_bytes(name) - resident_bytes[name]
        assert growth_bytes < 32 * MIB, f"{name} grew by {growth_bytes} bytes"
    cluster.inject_fault("heal")
    recorder.wait_for_saved_writes(50)
    assert volume.check_history().refused_request_count == 0


@pytest.mark.parametrize("limit", LIMIT_WORKLOADS)
@pytest.mark.parametrize("stalled_disk_count", [1, 8])
def test_power_loss_at_limit_loses_bounded_data(
    start_cluster, create_volume, limit, stalled_disk_count
):
    """With one stalled disk and no redirects, the lease stays valid and only P3 stops writes."""
    settings = {**FREQUENT_MAINTENANCE, **LIMIT_SETTINGS, "agent.redirect_deadline_min": "300s"}
    cluster = start_cluster(disk_size=LIMIT_DISK_SIZE, settings=settings)
    volume = create_volume(cluster, workload=LIMIT_WORKLOADS[limit])
    recorder = volume.start_load()
    if stalled_disk_count == 1:
        cluster.inject_fault("stall", cluster.disk_names[0], "--seconds", 300)
    else:
        # The stalls begin one by one. An undurable write would reach the age limit meanwhile.
        # A large first write would exceed the credit, so that none is acknowledged and lost.
        with recorder.suspend_requests(next_request=Request("write", 0, 1)):
            wait_until(lambda: recorder.connection.in_flight_count == 0, "no request is in flight")
            recorder.sync_volume()
            cluster.inject_faults("stall", cluster.disk_names, "--seconds", 300)
    wait_until_acknowledgements_stop(volume, recorder)
    status = volume.get_status()
    cluster.cut_all_power()
    recorder.stop()
    cluster.start()
    report = volume.check_history()
    if stalled_disk_count == 1:  # The other members of its columns hold every write.
        assert status["backpressure_reason"] == "undurable_limit"
    else:
        assert report.lost_write_count > 0


@pytest.mark.parametrize("fault, remedy", [("kill", "restart"), ("pause", "resume")])
def test_volume_serves_during_control_plane_outage(cluster, create_volume, fault, remedy):
    volume = create_volume(cluster)
    recorder = volume.start_load()
    cluster.inject_faults(fault, ["etcd0", "controller0"])
    # More than the lease and the P3 limits allow without progress on the disks.
    recorder.wait_for_writes(5000)
    cluster.inject_fault("kill", "server0")
    recorder.wait_for_writes(5000)
    cluster.inject_faults(remedy, ["etcd0", "controller0"])
    cluster.inject_fault("restart", "server0")
    recorder.wait_for_saved_writes()
    cluster.run_command("volume", "create", "second", "--size", "64M")
    cluster.wait_for_redundancy()
    volume.check_history_after_power_loss()
