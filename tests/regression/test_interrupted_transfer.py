"""N1532: a transfer that a signal interrupts during its attach leaves no attachment."""

import signal
import time

import pytest

from support.etcd_gate import READ_PATH
from support.units import MIB


@pytest.mark.parametrize("operation", ["export", "import"])
def test_signal_before_the_claim_leaves_the_volume_detached(
    small_cluster, etcd_gate, tmp_path, operation
):
    cluster = small_cluster
    etcd_gate.restart_behind_gate("agent0")
    # An attach succeeds only after the agent has listed the volumes.
    cluster.run_command("volume", "create", "other", "--size", MIB)
    cluster.run_command("volume", "attach", "other", "--agent", "agent0")
    image_path = tmp_path / "image"
    if operation == "export":
        cluster.run_command("volume", "create", "interrupted", "--size", MIB)
        arguments = ["interrupted", image_path]
    else:
        image_path.write_bytes(b"i" * MIB)
        arguments = [image_path, "interrupted"]
    with etcd_gate.hold_next(READ_PATH, key="volumes/interrupted") as hold:
        command = cluster.start_command("volume", operation, *arguments, "--agent", "agent0")
        hold.wait_until_reached()
        command.send_signal(signal.SIGTERM)
        time.sleep(1.4)  # The command notices a signal within 0.1 s.
    exit_status, _, stderr = command.wait_for_output()
    assert exit_status != 0 and "interrupted by a signal" in stderr
    [volume] = [row for row in cluster.run_command("volume", "list") if row["name"] != "other"]
    # The claim has incremented the generation, so no attach is pending.
    assert cluster.get_volume_status("interrupted")["generation"] > 0 and not volume["agent"]
