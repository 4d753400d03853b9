"""Zero blocks within ordinary writes."""

import os

import pytest

from support.block_io import open_export
from support.units import KIB
from support.vhost_user import open_device

OFFSET = 3 * KIB
# Of the 13 KiB of zeros after the data, two blocks are aligned.
MIXED_PAYLOAD = bytes(5 * KIB) + b"A" * KIB + bytes(13 * KIB) + b"B" * KIB


@pytest.mark.parametrize("protocol", ["nbd", "vhost-user-blk"])
def test_zero_blocks_take_no_space(start_cluster, protocol):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    cluster.run_command("volume", "create", "volume", "--size", "16M")
    attachment = cluster.run_command("volume", "attach", "volume", "--protocol", protocol)
    writes = [(0, os.urandom(32 * KIB)), (OFFSET, MIXED_PAYLOAD), (24 * KIB, bytes(8 * KIB))]
    expected = bytearray(32 * KIB)
    for offset, payload in writes:
        expected[offset:offset + len(payload)] = payload
        if protocol == "nbd":
            with open_export(attachment["uri"]) as handle:
                handle.pwrite(payload, offset)
        else:
            with open_device(attachment["socket_path"]) as device:
                assert device.run_request("write", offset, bytearray(payload)) == 0
    cluster.run_command("volume", "sync", "volume")
    assert cluster.get_volume_status("volume")["live_bytes"] == 12 * KIB
    cluster.detach_volume("volume")
    with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
        assert handle.pread(32 * KIB, 0) == expected
