"""A write waits for its client's flushes of another volume, also if they are lost or unknown."""

import contextlib
import os
import resource
import subprocess
import time
from pathlib import Path

import nbd
import pytest

from support.block_io import duplicate_socket, open_export, run_tool, shut_down_socket
from support.known_bugs import check_promise
from support.nbd_requests import (
    BLOCK_BYTES, flush_into_partition, make_block, read_block, wait_for_reply,
)
from support.polling import TIMEOUT_SECONDS, wait_until
from support.vhost_user import BlockRequest, open_device

WAIT_SECONDS = 1.5


class LogAndData:
    """This process has flushed a record on `log`, which agent0 cannot save. agent1 has `data`."""

    def __init__(self, cluster, stack, *attach_options):
        self.cluster = cluster
        self.stack = stack
        self.attach_options = attach_options
        self.log_attachment = self.attach_volume("log", "agent0")
        self.data_uri = self.attach_volume("data")["uri"]
        self.log = self.connect(self.log_attachment["uri"])
        self.data = self.connect(self.data_uri)
        self.flush_count = flush_into_partition(cluster, "agent0", self.log, "record")

    def attach_volume(self, name, agent_name="agent1"):
        self.cluster.run_command("volume", "create", name, "--size", "1M")
        return self.cluster.run_command(
            "volume", "attach", name, "--agent", agent_name, *self.attach_options)

    def connect(self, uri):
        return self.stack.enter_context(open_export(uri))

    def lose_log(self):
        self.cluster.inject_fault("power-loss", "agent0")
        self.cluster.inject_fault("restart", "agent0")
        wait_until(
            lambda: self.cluster.get_volume_status("log")["state"] == "lost",
            "agent0 has ended the attachment",
        )


@pytest.fixture
def volumes(small_cluster):
    with contextlib.ExitStack() as stack:
        yield LogAndData(small_cluster, stack)


def wait_for_disconnection(cluster, name):
    wait_until(
        lambda: cluster.get_volume_status(name)["connection_count"] == 0, "the connection has ended"
    )


def is_write_admitted(handle):
    return wait_for_reply(handle, handle.aio_pwrite(make_block("page"), 0), WAIT_SECONDS)


def test_first_write_after_the_loss_waits(volumes):
    volumes.lose_log()
    assert not is_write_admitted(volumes.data)
    assert volumes.cluster.get_volume_status("data")["backpressure_reason"] == "other_volume"


def test_write_waits_after_a_restart_of_its_agent(volumes):
    volumes.lose_log()
    volumes.cluster.inject_fault("restart", "agent1")
    volumes.cluster.run_command("volume", "sync", "data")
    assert not is_write_admitted(volumes.connect(volumes.data_uri))


def test_write_waits_after_the_agent_has_disconnected_a_paused_guest(volumes):
    cluster = volumes.cluster
    cluster.kill_holders()
    cluster.run_command("volume", "create", "third", "--size", "1M")
    socket_path = cluster.run_command(
        "volume", "attach", "third", "--agent", "agent1", "--protocol", "vhost-user-blk"
    )["socket_path"]
    results = []
    with open_device(socket_path) as driver:
        volumes.data.shutdown()
        cluster.detach_volume("data")
        volumes.lose_log()
        cluster.inject_fault("restart", "agent1")
        cluster.run_command("volume", "sync", "third")
        for kind in ("read", "write"):
            driver.submit_request(
                BlockRequest(kind, 0, BLOCK_BYTES, bytearray(BLOCK_BYTES), results.append)
            )
        driver.reads_config = False
        driver.connect_device(socket_path)
        wait_until(
            lambda: driver.poll_queue(0.1) or not driver.is_connected(), "the agent disconnects"
        )
        assert results == [0]
        driver.connect_device(socket_path)
        time.sleep(WAIT_SECONDS)
        status = cluster.get_volume_status("third")
        assert (status["written_bytes"], status["backpressure_reason"]) == (0, "other_volume")


def test_write_waits_after_the_agent_has_closed_for_a_framing_violation(volumes):
    volumes.lose_log()
    with duplicate_socket(volumes.data) as connection:
        connection.settimeout(TIMEOUT_SECONDS)
        connection.sendall(bytes(28))  # A request header without the magic number.
        assert connection.recv(1) == b""
    assert not is_write_admitted(volumes.connect(volumes.data_uri))


def test_volumes_that_are_opened_after_the_loss_wait_too(volumes):
    volumes.lose_log()
    for name in ("third", "fourth"):
        assert not is_write_admitted(volumes.connect(volumes.attach_volume(name)["uri"]))
    assert not is_write_admitted(volumes.data)


def test_write_waits_for_a_lost_flush_of_a_volume_that_the_process_has_closed(volumes):
    for handle in (volumes.data, volumes.log):
        shut_down_socket(handle)
    wait_for_disconnection(volumes.cluster, "data")
    volumes.lose_log()
    assert not is_write_admitted(volumes.connect(volumes.data_uri))


def test_migration_does_not_release_a_write_that_follows_a_lost_flush(volumes):
    cluster = volumes.cluster
    volumes.lose_log()
    source_id = cluster.get_volume_status("data")["attachment_id"]
    incoming = cluster.run_command("volume", "attach", "data", "--migrate-from", source_id)
    command = ["qemu-io", "-f", "raw", "-c", "write 0 4k", incoming["uri"]]
    with pytest.raises(subprocess.TimeoutExpired):
        subprocess.run(command, timeout=4)
    assert cluster.get_volume_status("data")["attachment_id"] == source_id


def test_exit_of_the_source_does_not_release_a_write_that_follows_a_lost_flush(volumes):
    cluster = volumes.cluster
    volumes.lose_log()
    source_id = cluster.get_volume_status("data")["attachment_id"]
    incoming = cluster.run_command("volume", "attach", "data", "--migrate-from", source_id)
    volumes.data.shutdown()
    with contextlib.suppress(subprocess.TimeoutExpired):
        subprocess.run(["qemu-io", "-f", "raw", "-c", "write 0 4k", incoming["uri"]], timeout=10)
    check_promise(cluster.get_volume_status("data")["written_bytes"] == 0, "the write is admitted")


def test_detach_of_the_source_waits_until_the_other_volume_is_saved(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, disk_size="8G", agent_count=3)
    with contextlib.ExitStack() as stack:
        volumes = LogAndData(cluster, stack)
        source_id = cluster.get_volume_status("data")["attachment_id"]
        cluster.run_command(
            "volume", "attach", "data", "--agent", "agent2", "--migrate-from", source_id
        )
        for handle in (volumes.data, volumes.log):
            shut_down_socket(handle)
    wait_until(lambda: cluster.get_volume_status("data")["connection_count"] == 0, "it has closed")
    detach = cluster.start_command("volume", "detach", "data", "--attachment", source_id)
    time.sleep(4)
    assert detach.is_running()
    cluster.inject_fault("heal")
    detach.wait_for_result()


def test_cancelled_migration_blocks_no_write_of_a_client_that_has_closed_it(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, disk_size="8G", agent_count=3)
    source = cluster.attach_new_volume("log", "1M")
    data_uri = cluster.attach_new_volume("data", "1M")["uri"]
    incoming = cluster.run_command(
        "volume", "attach", "log", "--agent", "agent1", "--migrate-from", source["attachment_id"]
    )
    read_block(incoming["uri"])
    cluster.run_command("volume", "attach", "log", "--agent", "agent2", "--force")
    wait_until(lambda: not Path(incoming["socket_path"]).exists(), "it is cancelled")
    with open_export(data_uri) as data:
        is_admitted = wait_for_reply(data, data.aio_pwrite(make_block("page"), 0), 20)
        shut_down_socket(data)
    assert is_admitted


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_end_of_a_migration_keeps_the_lost_flush_of_a_closed_client(start_cluster, is_cancelled):
    cluster = start_cluster(server_count=3, disks_per_server=1, disk_size="8G", agent_count=3)
    source = cluster.attach_new_volume("log", "1M")
    cluster.run_command("volume", "create", "data", "--size", "1M")
    data_uri = cluster.run_command("volume", "attach", "data", "--agent", "agent1")["uri"]
    incoming = cluster.run_command(
        "volume", "attach", "log", "--agent", "agent1", "--migrate-from", source["attachment_id"]
    )
    write_command = ("qemu-io", "-f", "raw", "-c", "write 0 4k", source["uri"])
    run_tool(*write_command)
    cluster.run_command("volume", "sync", "log")
    with open_export(incoming["uri"]) as log:
        cluster.pause_processes(cluster.server_names)
        subprocess.Popen(write_command).wait(TIMEOUT_SECONDS)  # With an early flush.
        shut_down_socket(log)
    cluster.inject_faults("power-loss", ["agent0", *cluster.server_names])
    cluster.inject_faults("restart", cluster.server_names)
    if is_cancelled:
        cluster.run_command("volume", "detach", "log", "--attachment", incoming["attachment_id"])
    else:
        cluster.run_command("volume", "attach", "log", "--agent", "agent2", "--force")
    wait_until(lambda: not Path(incoming["socket_path"]).exists(), "the migration has ended")
    with open_export(data_uri) as data:
        is_admitted = wait_for_reply(data, data.aio_pwrite(make_block("page"), 0), WAIT_SECONDS)
        shut_down_socket(data)
    check_promise(not is_admitted, "the write is admitted")


def test_only_a_new_attachment_and_process_end_the_wait(volumes):
    cluster = volumes.cluster
    volumes.lose_log()
    volumes.data.shutdown()
    handle = volumes.connect(volumes.data_uri)
    assert not is_write_admitted(handle)
    shut_down_socket(handle)
    cluster.run_command("volume", "detach", "data", "--force")
    uri = cluster.run_command("volume", "attach", "data", "--agent", "agent1")["uri"]
    run_tool("qemu-io", "-f", "raw", "-c", "write 0 4k", uri)


def test_write_waits_while_its_agent_has_no_descriptors(volumes):
    cookie = volumes.data.aio_pwrite(make_block("page"), 0)
    wait_until(
        lambda: volumes.cluster.get_volume_status("data")["backpressure_reason"] == "other_volume",
        "the write waits",
    )
    process_id = volumes.cluster.list_processes()["agent1"]["pid"]
    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
    time.sleep(0.2)
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
    assert not wait_for_reply(volumes.data, cookie, WAIT_SECONDS)
    volumes.cluster.inject_fault("heal")
    assert wait_for_reply(volumes.data, cookie)


def test_read_passes_a_write_that_waits_for_another_volume(volumes):
    volumes.data.aio_pwrite(make_block("page"), 0)
    assert wait_for_reply(volumes.data, volumes.data.aio_pread(nbd.Buffer(BLOCK_BYTES), 0), 20)


def test_saved_flushes_of_other_agent_threads_block_no_write(start_cluster, thread_pool):
    cluster = start_cluster(
        server_count=3, disks_per_server=1, disk_size="8G", agent_count=1,
        settings={"agent.threads": "4"},
    )
    uris = [cluster.attach_new_volume(f"volume{index}", "1M")["uri"] for index in range(9)]
    deadline = time.monotonic() + 5

    def repeat_connections(index):
        while time.monotonic() < deadline:
            with open_export(uris[index]) as other:
                if index > 2:
                    other.flush()
            time.sleep(0.03 if index > 2 else 0)

    with open_export(uris[0]) as handle:
        list(thread_pool.map(repeat_connections, range(1, len(uris))))
        assert wait_for_reply(handle, handle.aio_pwrite(make_block("page"), 0), 30)


@pytest.mark.parametrize("is_synced", [True, False])
def test_saved_flush_of_a_lost_attachment_blocks_no_write(small_cluster, is_synced):
    cluster = small_cluster
    attachment = cluster.attach_new_volume("log", "1M")
    cluster.run_command("volume", "create", "data", "--size", "1M")
    data_uri = cluster.run_command("volume", "attach", "data", "--agent", "agent1")["uri"]
    with open_export(attachment["uri"]) as log:
        log.pwrite(make_block("record"), 0, nbd.CMD_FLAG_FUA)
        if is_synced:
            cluster.run_command("volume", "sync", "log")
        wait_until(lambda: cluster.get_volume_status("log")["undurable_bytes"] == 0, "it is saved")
        cluster.inject_fault("power-loss", "agent0")
    cluster.inject_fault("restart", "agent0")
    wait_until(lambda: cluster.get_volume_status("log")["state"] == "lost", "it is lost")
    with open_export(data_uri) as data:
        cookie = data.aio_pwrite(make_block("page"), 0)
        is_admitted = wait_for_reply(data, cookie, 30 if is_synced else 5)
        shut_down_socket(data)
    check_promise(is_admitted, "a write waits for a flush that was saved")


def test_destination_refuses_a_client_that_it_cannot_record(small_cluster):
    cluster = small_cluster
    source = cluster.attach_new_volume("log", "1M")
    with (Path(source["socket_path"]).parents[1] / "clients/guests").open("r+b", 0) as table:
        header = table.read(8)
        os.pwrite(table.fileno(), b"damaged!", 0)
        cluster.inject_fault("restart", "agent1")
        incoming = cluster.run_command(
            "volume", "attach", "log", "--agent", "agent1", "--migrate-from",
            source["attachment_id"],
        )
        with pytest.raises(nbd.Error):
            read_block(incoming["uri"])
        os.pwrite(table.fileno(), header, 0)
    assert read_block(incoming["uri"]) == ""


def test_guest_that_reaches_its_volumes_through_two_processes(small_cluster):
    cluster = small_cluster
    with contextlib.ExitStack() as stack:
        volumes = LogAndData(cluster, stack, "--guest", "database")
        volumes.data.shutdown()
        with contextlib.suppress(subprocess.TimeoutExpired):
            command = ["qemu-io", "-f", "raw", "-c", "write -P 68 0 4k", volumes.data_uri]
            subprocess.run(command, timeout=2 * WAIT_SECONDS)
        cluster.run_command("volume", "sync", "data")
        volumes.lose_log()
    recovered_epoch = cluster.run_command("volume", "attach", "log")["recovered_epoch"]
    assert recovered_epoch < volumes.flush_count
    cluster.run_command("volume", "detach", "data", "--force")
    assert read_block(cluster.run_command("volume", "attach", "data")["uri"]) == ""


@pytest.mark.parametrize("ending", ["forced_detach", "forced_attach", "return_to_source"])
def test_end_of_a_migration_with_a_healthy_source_blocks_no_write(start_cluster, ending):
    cluster = start_cluster(server_count=3, disks_per_server=1, disk_size="8G", agent_count=3)
    source = cluster.attach_new_volume("log", "1M")
    data_uri = cluster.attach_new_volume("data", "1M")["uri"]
    incoming = cluster.run_command(
        "volume", "attach", "log", "--agent", "agent1", "--migrate-from", source["attachment_id"]
    )
    cancel = ("volume", "detach", "log", "--attachment", incoming["attachment_id"])
    with contextlib.ExitStack() as stack:
        data = stack.enter_context(open_export(data_uri))
        with open_export(incoming["uri"]) as log:
            log.flush()
            if ending == "forced_detach":
                cluster.run_command(*cancel, "--force")
            shut_down_socket(log)
        if ending == "forced_attach":
            cluster.run_command("volume", "attach", "log", "--agent", "agent2", "--force")
        elif ending == "return_to_source":
            stack.enter_context(open_export(source["uri"]))
            cluster.run_command(*cancel)
        is_admitted = wait_for_reply(data, data.aio_pwrite(make_block("page"), 0), 20)
        shut_down_socket(data)
    check_promise(is_admitted, "the write waits")


def test_new_process_waits_for_the_unsaved_flushes_of_the_previous_one(volumes):
    """Like a guest that is saved and restored while `data` stays attached."""
    cluster = volumes.cluster
    for handle in (volumes.log, volumes.data):
        shut_down_socket(handle)
    command = ["qemu-io", "-f", "raw", "-c", "write 0 4k", volumes.data_uri]
    refused = subprocess.run(command, capture_output=True, text=True)
    assert refused.returncode != 0 and "not known to be saved" in refused.stderr
    cluster.inject_fault("heal")
    cluster.run_command("volume", "sync", "log")
    run_tool(*command)


def check_detach_forbids_restore(cluster):
    cluster.run_command("volume", "detach", "data")
    restorable = cluster.get_volume_status("data")["restorable_attachments"]
    check_promise(not restorable, "a saved guest could continue in a new process")


def test_guest_with_an_unsaved_flush_of_a_closed_volume_is_not_restorable(volumes):
    shut_down_socket(volumes.log)
    shut_down_socket(volumes.data)
    wait_for_disconnection(volumes.cluster, "data")
    check_detach_forbids_restore(volumes.cluster)


def test_guest_that_has_closed_the_volume_of_a_dead_agent_is_not_restorable(volumes):
    volumes.cluster.inject_fault("kill", "agent0")
    shut_down_socket(volumes.log)
    shut_down_socket(volumes.data)
    check_detach_forbids_restore(volumes.cluster)


def test_guest_that_has_booted_after_a_loss_is_restorable_before_its_first_write(volumes):
    """The old attachment cannot tell a boot from a restore, so it refuses both."""
    cluster = volumes.cluster
    volumes.lose_log()
    volumes.data.shutdown()
    command = ["qemu-io", "-f", "raw", "-c", "read 0 4k"]
    refused = subprocess.run([*command, volumes.data_uri], capture_output=True, text=True)
    assert refused.returncode != 0 and "detach all of its volumes" in refused.stderr
    cluster.run_command("volume", "detach", "data")
    attachment = cluster.run_command("volume", "attach", "data", "--agent", "agent1")
    run_tool(*command, attachment["uri"])
    cluster.run_command("volume", "detach", "data")
    restorable = cluster.get_volume_status("data")["restorable_attachments"]
    assert [entry["attachment_id"] for entry in restorable] == [attachment["attachment_id"]]


def test_waiting_write_stores_no_later_change_of_its_page(volumes):
    """The change could depend on a flush that is later than the write's sample."""
    cluster = volumes.cluster
    cluster.run_command("volume", "create", "third", "--size", "1M")
    socket_path = cluster.run_command(
        "volume", "attach", "third", "--agent", "agent1", "--protocol", "vhost-user-blk"
    )["socket_path"]
    results = []
    with open_device(socket_path) as driver:
        page = bytearray(make_block("submitted"))
        driver.submit_request(BlockRequest("write", 0, BLOCK_BYTES, page, results.append))
        wait_until(
            lambda: cluster.get_volume_status("third")["backpressure_reason"] == "other_volume",
            "the write waits",
        )
        driver.change_last_request(make_block("changed"))
        cluster.inject_fault("heal")
        wait_until(lambda: driver.poll_queue(0.1) or results, "the write completes")
        assert driver.run_request("read", 0, page) == 0
    assert (results, page) == ([0], make_block("submitted"))
