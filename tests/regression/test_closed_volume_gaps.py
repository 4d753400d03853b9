"""The tracking of a client's flushes of a volume that it has closed."""

import contextlib
import subprocess
from pathlib import Path

from regression.test_lost_flush_order import WAIT_SECONDS, LogAndData, wait_for_disconnection
from support.block_io import open_export, run_tool, shut_down_socket
from support.known_bugs import check_promise
from support.nbd_requests import BLOCK_BYTES, make_block, wait_for_reply
from support.polling import wait_until


def start_log_migration(cluster):
    """Returns the attachment of `data` and the destination of `log`, both on agent1."""
    source = cluster.attach_new_volume("log", "1M")
    cluster.run_command("volume", "create", "data", "--size", "1M")
    data_attachment = cluster.run_command("volume", "attach", "data", "--agent", "agent1")
    return data_attachment, cluster.run_command(
        "volume", "attach", "log", "--agent", "agent1", "--migrate-from", source["attachment_id"]
    )


def check_write_completes(uri):
    with open_export(uri) as data:
        is_admitted = wait_for_reply(data, data.aio_pwrite(make_block("page"), 0), 5)
        shut_down_socket(data)
    check_promise(is_admitted, "the write waits although no flush was lost")


def test_disconnect_behind_a_waiting_flush_closes_the_volume(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, disk_size="8G", agent_count=3)
    with contextlib.ExitStack() as stack:
        volumes = LogAndData(cluster, stack)
        source_id = cluster.get_volume_status("data")["attachment_id"]
        incoming = cluster.run_command(
            "volume", "attach", "data", "--agent", "agent2", "--migrate-from", source_id
        )
        shut_down_socket(volumes.log)
        log = volumes.connect(volumes.log_attachment["uri"])
        wait_until(lambda: not wait_for_reply(log, log.aio_flush(), WAIT_SECONDS), "a flush waits")
        log.aio_disconnect(0)
        for handle in (log, volumes.data):
            shut_down_socket(handle)
    with contextlib.suppress(subprocess.TimeoutExpired):
        subprocess.run(["qemu-io", "-f", "raw", "-c", "write 0 4k", incoming["uri"]], timeout=10)
    check_promise(cluster.get_volume_status("data")["written_bytes"] == 0, "the write is admitted")


def test_destination_restart_after_a_cancelled_migration_blocks_no_write(small_cluster):
    cluster = small_cluster
    data_attachment, incoming = start_log_migration(cluster)
    with open_export(incoming["uri"]) as log:
        log.flush()
    cluster.terminate_process("agent0")
    cluster.run_command("volume", "detach", "log", "--attachment", incoming["attachment_id"])
    cluster.terminate_process("agent1")
    cluster.inject_fault("restart", "agent1")
    cluster.run_command("volume", "sync", "data")
    cluster.inject_fault("restart", "agent0")
    cluster.run_command("volume", "sync", "log")
    check_write_completes(data_attachment["uri"])


def test_disconnection_after_the_failure_of_the_source_ends_the_wait(small_cluster):
    cluster = small_cluster
    data_attachment, incoming = start_log_migration(cluster)
    with open_export(data_attachment["uri"]):
        with open_export(incoming["uri"]) as log:
            log.flush()
            cluster.inject_fault("power-loss", "agent0")
        cluster.run_command("volume", "detach", "log", "--attachment", incoming["attachment_id"])
        wait_until(lambda: not Path(incoming["socket_path"]).exists(), "the migration has ended")
    wait_for_disconnection(cluster, "data")
    cluster.inject_fault("restart", "agent0")
    cluster.run_command("volume", "attach", "log", "--force")
    check_write_completes(data_attachment["uri"])


def test_exited_reader_of_a_destination_prevents_no_orderly_stop(small_cluster):
    cluster = small_cluster
    cluster.kill_holders()
    data_attachment, incoming = start_log_migration(cluster)
    data_uri = data_attachment["uri"]
    run_tool("qemu-img", "compare", "-f", "raw", "-F", "raw", data_uri, incoming["uri"])
    wait_for_disconnection(cluster, "data")
    with open_export(data_uri) as guest:
        guest.pread(BLOCK_BYTES, 0)
        cluster.terminate_process("agent1")
    cluster.inject_fault("power-loss", "agent1")
    cluster.inject_fault("restart", "agent1")
    wait_until(lambda: cluster.get_volume_status("data")["state"] != "attached", "it has ended")
    state = cluster.get_volume_status("data")["state"]
    check_promise(state == "detached", f"data is {state} after an orderly reboot")
