"""A transfer that fills the disks of the standby."""

import time

from support.block_io import open_export, verify_pattern, write_pattern
from support.mirrors import enable_mirror, wait_for_copy
from support.polling import wait_until
from support.units import MIB

COPIED_BYTES = 180 * MIB


def test_standby_that_a_slow_transfer_has_filled_is_promoted(start_cluster):
    settings = {"cluster.tls": "true", "agent.replication": "relay"}
    primary, standby = (
        start_cluster(server_count=3, disks_per_server=1, disk_size=size, settings=settings)
        for size in ("4G", "400M"))
    primary.run_command("dev", "link", standby.directory)
    with open_export(primary.attach_new_volume("data", "1G")["uri"]) as handle:
        write_pattern(handle, 1, COPIED_BYTES)
        enable_mirror(primary, "data")
        wait_for_copy(standby, "data")
        primary.run_command("site", "set", "remote", "--bandwidth-limit", "12MB")
        primary.inject_fault("kill", "controller0")
        write_pattern(handle, 2, 300 * MIB)
    primary.inject_fault("restart", "controller0")
    wait_until(lambda: standby.get_volume_status("data")["backpressure_reason"] == "cluster_full",
               "the transfer has filled the standby")
    time.sleep(8)  # The writes in flight take the rest, and a partial snapshot holds them.
    primary.cut_all_power()
    standby.run_command("mirror", "promote", "data", "--force", "--yes")
    with open_export(standby.run_command("volume", "attach", "data")["uri"]) as handle:
        verify_pattern(handle, 1, COPIED_BYTES)
        assert not any(handle.pread(MIB, COPIED_BYTES))
        write_pattern(handle, 3, 8 * MIB)
