"""SQLite on ext4 in a guest with the QEMU arguments that `volume attach` prints."""

import time

from integration.guest import run_qemu
from integration.guest_database import (
    DatabaseConsole, build_database_guest, check_file_system, import_file_system,
)


def test_database_survives_agent_crash_and_recovers_a_prefix_after_power_loss(cluster, tmp_path):
    boot_files = build_database_guest(tmp_path)
    import_file_system(cluster, "volume", tmp_path)
    attachment = cluster.run_command("volume", "attach", "volume")
    console = DatabaseConsole(tmp_path / "first.log")
    with run_qemu(boot_files, tmp_path / "first.log", attachment["qemu_arguments"]):
        assert console.wait_for_recovery() == 0
        console.wait_for_commits()
        # The last commits are then only in the write buffer.
        cluster.inject_fault("partition", "agent0")
        time.sleep(0.5)
        cluster.inject_fault("restart", "agent0")
        saved_count = console.wait_for_commits()
        cluster.run_command("volume", "sync", "volume", "--attachment", attachment["attachment_id"])
        console.wait_for_commits()
        cluster.inject_fault("partition", "agent0")
        time.sleep(1)
        cluster.inject_fault("power-loss", "agent0")
    committed_count = console.get_committed_count()

    attachment = cluster.run_command("volume", "attach", "volume", "--agent", "agent1", "--force")
    console = DatabaseConsole(tmp_path / "second.log")
    with run_qemu(boot_files, tmp_path / "second.log", attachment["qemu_arguments"]):
        recovered_count = console.wait_for_recovery()
        print(f"saved={saved_count} recovered={recovered_count} committed={committed_count}")
        # The guest may have committed one transaction more than it printed.
        assert saved_count <= recovered_count <= committed_count + 1
        console.wait_for_commits()
    cluster.detach_volume("volume")
    cluster.inject_fault("restart", "agent0")
    check_file_system(cluster, "volume", tmp_path)
