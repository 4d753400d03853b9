"""A transfer that fills the disks of the standby."""

import time

import pytest

from support.block_io import open_export, verify_pattern, write_pattern
from support.mirrors import enable_mirror, wait_for_copy
from support.polling import wait_until
from support.units import MIB

COPIED_BYTES = 180 * MIB


@pytest.mark.parametrize("names", [["data"], ["data", "log"]], ids=["volume", "group"])
def test_standby_that_a_slow_transfer_has_filled_is_promoted(start_cluster, names):
    settings = {"cluster.tls": "true", "agent.replication": "relay"}
    primary, standby = (
        start_cluster(server_count=3, disks_per_server=1, disk_size=size, settings=settings)
        for size in ("4G", "400M"))
    primary.run_command("dev", "link", standby.directory)
    uris = [primary.attach_new_volume(name, "1G")["uri"] for name in names]
    volume_bytes = COPIED_BYTES // len(names)

    def get_values(key):
        return [standby.get_volume_status(name)[key] for name in names]

    for uri in uris:
        with open_export(uri) as handle:
            write_pattern(handle, 1, volume_bytes)
    enable_mirror(primary, *names)
    wait_for_copy(standby, "data")
    # At this rate, the standby takes several partial snapshots before it is full.
    primary.run_command("site", "set", "remote", "--bandwidth-limit", "12MB")
    primary.inject_fault("kill", "controller0")
    with open_export(uris[0]) as handle:  # The rollback of any other volume frees nothing.
        write_pattern(handle, 2, 300 * MIB)
    primary.inject_fault("restart", "controller0")
    wait_until(lambda: "cluster_full" in get_values("backpressure_reason"),
               "the transfer has filled the standby")
    time.sleep(8)  # The writes in flight take the remaining space.
    primary.cut_all_power()
    standby.run_command("mirror", "promote", "data", "--force", "--yes")
    uris = [standby.run_command("volume", "attach", name)["uri"] for name in names]
    # Before any write, because one that waits for space deletes all mirror snapshots.
    wait_until(lambda: get_values("used_bytes") == [volume_bytes] * len(names),
               "no snapshot holds a part of the transfer")
    for uri in uris:
        with open_export(uri) as handle:
            verify_pattern(handle, 1, volume_bytes)
            assert not any(handle.pread(MIB, volume_bytes))
            write_pattern(handle, 3, 8 * MIB)
