"""A promoted standby holds a prefix of the primary's recorded history."""

import itertools
import struct
import threading
import time

import nbd
import pytest

from fault.history.checker import check_history
from fault.history.connection import get_time
from fault.history.sectors import compress_runs, decode_sectors
from fault.history.session import load_sessions
from fault.history.snapshots import Snapshot, SnapshotHistory
from fault.history.workload import Workload
from support.block_io import open_export
from support.dev_cluster import FREQUENT_MAINTENANCE
from support.mirrors import enable_mirror, get_mirror, read_volume, start_sites, wait_for_copy
from support.units import KIB, MIB

WORKLOAD = Workload(requests_per_second=600, sizes=((512, 64 * KIB, 97), (64 * KIB, 2 * MIB, 3)))


def inject_random_fault(random_source, primary, standby):
    site, fault, name = random_source.choice([
        (primary, "kill", "controller0"), (standby, "kill", "controller0"),
        (standby, "power-loss", "agent0"), (standby, "power-loss", "agent1"),
        (standby, "power-loss", "server0"), (standby, "kill", "etcd0"),
    ])
    site.inject_fault(fault, name)
    time.sleep(random_source.uniform(0, 0.5))
    site.inject_fault("restart", name)


@pytest.mark.parametrize("fault_count", [0, 3, 6])
def test_standby_is_prefix_after_power_loss_of_primary(
    start_cluster, create_volume, random_source, tmp_path, fault_count
):
    primary, standby = start_sites(start_cluster, settings=FREQUENT_MAINTENANCE)
    # Transfers then take most of the time, so that the power loss interrupts one.
    primary.run_command("site", "set", "remote", "--bandwidth-limit", "20MB")
    volume = create_volume(primary, size="32M", workload=WORKLOAD)
    recorder = volume.start_load()
    enable_mirror(primary, volume.name)
    wait_for_copy(standby, volume.name)
    for _ in range(fault_count):
        time.sleep(random_source.uniform(0, 1.5))
        inject_random_fault(random_source, primary, standby)
    time.sleep(random_source.uniform(0, 2))
    assert recorder.is_running()
    primary.cut_all_power()
    end_time = get_time()
    volume.stop_sessions()
    # The report's time includes one request from the primary, which takes well under a second.
    start_time = get_time() - get_mirror(standby, volume.name)["lag_seconds"] - 1
    standby.run_command("mirror", "promote", volume.name, "--force", "--yes")
    image = compress_runs(decode_sectors(bytearray(read_volume(standby, volume.name)), 0))
    snapshot = Snapshot("standby", recorder.session.name, start_time, end_time, image)
    report = check_history(
        load_sessions([tmp_path / volume.name]), snapshot_history=SnapshotHistory([snapshot]))
    assert report.snapshot_count == 1 and report.acknowledged_write_count > 100


def test_volumes_of_one_mirror_are_one_state_of_their_guest(start_cluster, random_source):
    primary, standby = start_sites(start_cluster)
    names = ("data", "log")
    uris = [primary.attach_new_volume(name, "1M")["uri"] for name in names]

    def write_counters():
        """The counter of `data` equals that of `log`, or exceeds it by 1."""
        try:
            with open_export(uris[0]) as data, open_export(uris[1]) as log:
                for counter in itertools.count(1):
                    for handle in (data, log):
                        handle.pwrite(struct.pack("<Q", counter) * 64, 0)
                        handle.flush()
        except nbd.Error:
            pass

    guest = threading.Thread(target=write_counters)
    guest.start()
    try:
        standby.run_command("site", "set", "remote", "--restore-points", "1s:100")
        enable_mirror(primary, *names)
        for _ in range(2):
            wait_for_copy(standby, "log")
            inject_random_fault(random_source, primary, standby)
        wait_for_copy(standby, "log")
        time.sleep(random_source.uniform(0, 1))
    finally:
        primary.cut_all_power()
        guest.join()
    standby.run_command("mirror", "promote", "log", "--force", "--yes")
    data_points, log_points = (
        {f"@{row['name']}" for row in standby.run_command("snapshot", "list", name, "--brief")}
        for name in names
    )
    assert len(data_points & log_points) >= 2
    for suffix in ["", *data_points & log_points]:
        data_counter, log_counter = (
            struct.unpack_from("<Q", read_volume(standby, name + suffix))[0] for name in names)
        assert log_counter > 0 and data_counter - log_counter in (0, 1), suffix
