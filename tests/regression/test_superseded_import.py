"""An import that a repetition has replaced changes nothing."""

import time

from support.block_io import open_export
from support.command_line import CommandError
from support.nbd_requests import BLOCK_BYTES, make_block
from support.polling import wait_until


def is_importing(cluster, name):
    try:
        return cluster.get_volume_status(name)["importing"]
    except CommandError:
        return False


def test_replaced_import_leaves_later_writes_alone(small_cluster, tmp_path):
    cluster = small_cluster
    image_path = tmp_path / "image"
    image_path.write_bytes(make_block("image") * 256)
    cluster.inject_fault("kill", "agent0")
    first_import = cluster.start_command(
        "volume", "import", image_path, "restored", "--agent", "agent0"
    )
    wait_until(lambda: is_importing(cluster, "restored"), "the first import has begun")
    time.sleep(1)  # The command records its own transfer after it has created the volume.
    arguments = ["volume", "import", image_path, "restored", "--agent", "agent1"]
    # If the first command is slower than that, it replaces the second one once.
    if cluster.start_command(*arguments).wait_for_output()[0] != 0:
        cluster.run_command(*arguments)
    attachment = cluster.run_command("volume", "attach", "restored", "--agent", "agent1")
    with open_export(attachment["uri"]) as handle:
        handle.pwrite(make_block("guest"), 0)
    cluster.detach_volume("restored")

    cluster.inject_fault("restart", "agent0")
    exit_status, _, stderr = first_import.wait_for_output()
    with open_export(cluster.run_command("volume", "attach", "restored")["uri"]) as handle:
        assert handle.pread(2 * BLOCK_BYTES, 0) == make_block("guest") + make_block("image")
    assert exit_status == 1
    assert "delete the volume" not in stderr
