"""A running guest across a crash and a power loss of its agent."""

import time

import pytest

from integration.guest import run_guest
from support.block_io import open_export
from support.polling import wait_until


@pytest.mark.backports
def test_guest_survives_agent_crash_and_never_reconnects_after_loss(cluster, tmp_path):
    attachment = cluster.attach_new_volume("volume", "64M")
    with run_guest(attachment["uri"], tmp_path) as console_path:

        def count_lines(word):
            return console_path.read_text().count(word)

        def wait_for_lines(word, line_count):
            target_count = count_lines(word) + line_count
            wait_until(lambda: count_lines(word) >= target_count, f"the guest prints {word}")

        wait_for_lines("VERIFIED", 10)
        for _ in range(2):
            # The last acknowledged writes are then only in the write buffer.
            cluster.inject_faults("stall", cluster.disk_names, "--seconds", 2)
            time.sleep(0.5)
            cluster.inject_fault("kill", "agent0")
            cluster.inject_fault("restart", "agent0")
            wait_for_lines("VERIFIED", 10)
        assert count_lines("IO_ERROR") == 0
        saved_block_count = count_lines("VERIFIED")
        cluster.run_command("volume", "sync", "volume", "--attachment", attachment["attachment_id"])

        cluster.inject_fault("power-loss", "agent0")
        time.sleep(2)  # The guest reports a block whose read had completed.
        verified_count = count_lines("VERIFIED")
        cluster.inject_fault("restart", "agent0")
        successor = cluster.run_command("volume", "attach", "volume")
        # QEMU retries the connection at intervals of at most 16 s, and fails I/O after 20 s.
        wait_for_lines("IO_ERROR", 5)
        assert (count_lines("VERIFIED"), count_lines("MISMATCH")) == (verified_count, 0)
        assert cluster.get_volume_status("volume")["written_bytes"] == 0
    with open_export(successor["uri"]) as handle:
        expected_data = "".join(f"{index:4095}\n" for index in range(saved_block_count)).encode()
        assert handle.pread(len(expected_data), 0) == expected_data
