"""A volume whose snapshot was cloned while it ran, with the default extent size."""

import os
import time

from support.block_io import open_export
from support.units import KIB


def test_volume_opens_after_a_clone_a_sweep_and_more_writes(cluster):
    content = os.urandom(320 * KIB)
    snapshot_size = 64 * KIB

    def write_range(begin, end):
        for offset in range(begin, end, 16 * KIB):
            handle.pwrite(content[offset:offset + 16 * KIB], offset)
            cluster.run_command("volume", "sync", "data")

    with open_export(cluster.attach_new_volume("data", "1G")["uri"]) as handle:
        write_range(0, snapshot_size)
        cluster.run_command("snapshot", "create", "data@old")
        cluster.run_command("snapshot", "create", "data@new")
        cluster.run_command("volume", "clone", "data@new", "copy")
        cluster.run_command("snapshot", "delete", "data@old", "--yes")
        time.sleep(2)  # No command shows the end of the sweep.
        write_range(snapshot_size, len(content))
    cluster.detach_volume("data")

    snapshot_content = content[:snapshot_size].ljust(len(content), b"\0")
    expected_contents = {"data": content, "data@new": snapshot_content, "copy": snapshot_content}
    for name, expected in expected_contents.items():
        with open_export(cluster.run_command("volume", "attach", name)["uri"]) as handle:
            assert handle.pread(len(expected), 0) == expected, name
