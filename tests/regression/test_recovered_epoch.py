"""What `attach` reports after an unclean end, and which epochs `wait` confirms."""

import datetime
import json
import time

import pytest

from support.block_io import open_export
from support.etcd_gate import WRITE_PATH
from support.nbd_requests import make_block, read_block
from support.polling import wait_until


def write_block(uri, text):
    with open_export(uri) as handle:
        handle.pwrite(make_block(text), 0)


def wait_for_epoch(cluster, saved):
    return cluster.start_command(
        "volume", "wait", "data", "--attachment", saved["attachment_id"],
        "--epoch", saved["durable_epoch"],
    )


@pytest.mark.parametrize("steps", [["crash"], ["export"], ["export", "snapshot", "export"]])
def test_attachments_without_a_client_pass_the_recovered_epoch_on(start_cluster, tmp_path, steps):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=3)
    write_block(cluster.attach_new_volume("data", "1M")["uri"], "saved")
    saved = cluster.run_command("volume", "sync", "data")
    cluster.inject_fault("power-loss", "agent0")
    cluster.inject_fault("restart", "agent0")
    wait_until(lambda: cluster.get_volume_status("data")["state"] == "lost", "the volume is lost")
    for index, step in enumerate(steps):
        if step == "export":
            cluster.run_command("volume", "export", "data", tmp_path / f"image{index}")
        elif step == "snapshot":
            cluster.run_command("snapshot", "create", "data@after")
        else:
            # A restarted member reports no silence of the writer, so the whole lease wait is due.
            cluster.inject_fault("restart", "server0")
            attach = cluster.start_command("volume", "attach", "data", "--agent", "agent1")
            wait_until(
                lambda: cluster.run_command("volume", "list", "--agent", "agent1"), "agent1 owns it"
            )
            # The attach commits its checkpoint, and cannot record the end of its lease wait.
            cluster.pause_processes(["etcd0"])
            time.sleep(1)
            if not attach.is_running():
                pytest.skip("the attach completed before etcd was paused")
            attach.kill()
            cluster.inject_fault("power-loss", "agent1")
            cluster.inject_fault("resume", "etcd0")
            attach.wait_for_output()
    attachment = cluster.run_command("volume", "attach", "data", "--agent", "agent2", "--force")
    assert attachment.get("recovered_attachment_id") == saved["attachment_id"]
    assert attachment["recovered_epoch"] == saved["durable_epoch"]
    wait_for_epoch(cluster, saved).wait_for_result()
    cluster.run_command("volume", "detach", "data")
    assert "recovered_epoch" not in cluster.run_command("volume", "attach", "data")


def test_wait_confirms_the_epoch_of_a_sync_during_a_detach(small_cluster, etcd_gate):
    cluster = small_cluster
    etcd_gate.restart_behind_gate("agent0")
    cluster.attach_new_volume("data", "1M")
    with etcd_gate.hold_next(WRITE_PATH) as hold:
        detach = cluster.start_command("volume", "detach", "data")
        hold.wait_until_reached()
        exit_status, stdout, _ = cluster.start_command("volume", "sync", "data").wait_for_output()
    detach.wait_for_result()
    # The agent repeats a request that is held for long, and the sync then finds no attachment.
    if exit_status == 0:
        wait_for_epoch(cluster, json.loads(stdout)).wait_for_result()


def test_wait_continues_through_a_second_restart(small_cluster):
    cluster = small_cluster
    attachment = cluster.attach_new_volume("data", "1M")
    wait = wait_for_epoch(cluster, {**attachment, "durable_epoch": 1})
    time.sleep(1)
    cluster.inject_fault("restart", "agent0")
    time.sleep(31)  # Longer than the command waits for one restart.
    cluster.inject_fault("restart", "agent0")
    cluster.run_command("volume", "sync", "data")
    assert wait.wait_for_result()["durable_epoch"] == 1


def test_recovered_write_time_covers_a_write_that_a_restart_logs_again(small_cluster):
    cluster = small_cluster
    uri = cluster.attach_new_volume("data", "1M")["uri"]
    write_block(uri, "first")
    cluster.run_command("volume", "sync", "data")
    time.sleep(0.5)
    with open_export(uri) as handle:
        cluster.pause_processes(cluster.server_names)
        write_time = time.time()
        handle.pwrite(make_block("second"), 0)
        cluster.inject_fault("kill", "agent0")
    # Otherwise the servers would find the write in their sockets.
    cluster.inject_faults("kill", cluster.server_names)
    cluster.start()
    cluster.run_command("volume", "sync", "data")
    cluster.inject_fault("power-loss", "agent0")
    attachment = cluster.run_command("volume", "attach", "data", "--agent", "agent1", "--force")
    assert read_block(attachment["uri"]) == "second"
    reported_time = datetime.datetime.fromisoformat(attachment["recovered_write_time"]).timestamp()
    assert reported_time > write_time - 0.1


def test_last_write_time_outlasts_a_crash_of_the_agent(small_cluster):
    cluster = small_cluster
    write_block(cluster.attach_new_volume("data", "1M")["uri"], "saved")
    cluster.run_command("volume", "sync", "data")
    crash_time = time.time()
    time.sleep(0.1)
    cluster.inject_fault("restart", "agent0")
    cluster.run_command("volume", "sync", "data")
    write_time = cluster.get_volume_status("data")["last_write_unix_seconds"]
    assert crash_time - 60 < write_time < crash_time


@pytest.mark.parametrize("has_written", [False, True])
def test_agent_restart_counts_as_a_content_change_only_after_a_write(small_cluster, has_written):
    cluster = small_cluster
    first = cluster.attach_new_volume("data", "1M")
    write_block(first["uri"], "saved")
    cluster.detach_volume("data")
    second = cluster.run_command("volume", "attach", "data")
    cluster.run_command("volume", "sync", "data")
    if has_written:
        write_block(second["uri"], "changed")
    cluster.run_command("volume", "sync", "data")
    cluster.inject_fault("restart", "agent0")
    cluster.run_command("volume", "sync", "data")
    cluster.run_command("volume", "detach", "data", "--force")
    restorable = cluster.get_volume_status("data")["restorable_attachments"]
    expected = [second] if has_written else [first, second]
    assert [ended["attachment_id"] for ended in restorable] == [
        attachment["attachment_id"] for attachment in expected
    ]
