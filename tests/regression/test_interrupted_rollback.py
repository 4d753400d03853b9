"""etcd is lost after a rollback has saved its content, but before a label has recorded that."""

import signal

from support.api_server import write_volume
from support.etcd_gate import WRITE_PATH
from support.etcd_recovery import begin_recovery, finish_recovery, wait_for_labels
from support.images import export_and_compare
from support.units import MIB


def export_backups(cluster, directory):
    """Writes a full backup `1`, and the incremental `2` and `3`. Each changes less of the data."""
    cluster.run_command("volume", "create", "source", "--size", 4 * MIB)
    for seed in (1, 2, 3):
        write_volume(cluster, "source", seed, (4 - seed) * MIB)
        cluster.run_command("snapshot", "create", f"source@{seed}")
        options = ["--since", seed - 1] if seed > 1 else ["--format", "stream"]
        cluster.run_command("volume", "export", f"source@{seed}", directory / str(seed), *options)


def test_incremental_backup_is_not_applied_to_a_volume_that_was_rolled_back(
        small_cluster, etcd_gate, tmp_path):
    cluster = small_cluster
    etcd_gate.restart_behind_gate("controller0")
    export_backups(cluster, tmp_path)
    cluster.run_command("volume", "import", tmp_path / "1", "data", "--apply")
    cluster.run_command("snapshot", "create", "data@old")
    cluster.run_command("volume", "import", tmp_path / "2", "data", "--apply")
    # The controller requests a reclaim, claims a generation, records the rollback, saves the
    # content, and records the sizes.
    with etcd_gate.hold_next(WRITE_PATH, key="volumes/data", skip_count=2) as rollback_hold:
        rollback = cluster.start_command("snapshot", "rollback", "data@old", "--yes")
        try:
            rollback_hold.wait_until_reached()
            rollback.send_signal(signal.SIGSTOP)  # The command would store a label itself.
            wait_for_labels(cluster)
            with etcd_gate.hold_next(WRITE_PATH, key="volumes/data") as size_hold:
                rollback_hold.release()
                size_hold.wait_until_reached()
                cluster.inject_fault("kill", "controller0")
        finally:
            rollback.kill()
            rollback.wait_for_output()
    begin_recovery(cluster)
    cluster.run_command("metadata", "rebuild", "--yes")
    finish_recovery(cluster)
    status, _, message = cluster.start_command(
        "volume", "import", tmp_path / "3", "data", "--apply").wait_for_output()
    # A background update of the record can shift the holds, so that the rollback saves nothing.
    if status != 0:
        assert "--assume-base" in message
    else:
        cluster.run_command("volume", "export", "source@3", tmp_path / "expected")
        export_and_compare(cluster, "data", (tmp_path / "expected").read_bytes())
