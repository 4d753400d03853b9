"""The guest's memory behind a vhost-user-blk device: the dirty log, rings, buffers and events."""

import contextlib
import os
import socket
import time

import pytest

from support.block_io import open_export
from support.polling import wait_until
from support.units import KIB, MIB
from support.vhost_user import LOG_BYTES, BlockRequest, VhostUserDriver, open_device

BLOCK_BYTES = 64 * KIB
LOG_TAG_MASK = 0x7FFE
STALL_REASONS = ("lease_expired", "undurable_limit")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(server_count=3, disks_per_server=1, agent_count=1)


@pytest.fixture
def socket_path(cluster):
    cluster.run_command("volume", "create", "volume", "--size", "128M")
    attachment = cluster.run_command("volume", "attach", "volume", "--protocol", "vhost-user-blk")
    return attachment["socket_path"]


@pytest.fixture
def log_file():
    descriptor = os.memfd_create("log")
    os.ftruncate(descriptor, LOG_BYTES)
    yield descriptor
    os.close(descriptor)


def wait_for_refusal(cluster):
    path = cluster.directory / "logs/agent0.log"
    wait_until(lambda: "outdated pages" in path.read_text(), "the agent refuses the device", 30)


def test_connection_that_starts_during_a_migration_marks_all_pages(socket_path, log_file):
    with contextlib.closing(VhostUserDriver()) as driver:
        driver.connect_device(socket_path, log_file)
        assert os.pread(log_file, LOG_BYTES, 0).count(0xFF) == LOG_BYTES


@pytest.mark.parametrize(
    "has_completed_read,is_log_read", [(True, True), (False, False), (True, False)]
)
def test_migrated_guest_is_served_unless_logged_pages_were_lost(
    cluster, socket_path, log_file, has_completed_read, is_log_read
):
    with contextlib.closing(VhostUserDriver()) as source:
        source.connect_device(socket_path, log_file)
        if has_completed_read:
            assert source.run_request("read", 0, bytearray(BLOCK_BYTES)) == 0
        if is_log_read:
            source.stop_device()
        with contextlib.closing(source.migrate_rings()) as destination:
            results = []
            request = BlockRequest("write", 0, 512, bytearray(512), results.append)
            destination.submit_request(request)
            # The second start follows a pause of the guest.
            for _ in range(2):
                destination.connect_device(socket_path)
                destination.stop_device()
            destination.connect_device(socket_path)
            destination.poll_queue(1)
            if has_completed_read and not is_log_read:
                wait_for_refusal(cluster)
                assert not results and cluster.get_volume_status("volume")["written_bytes"] == 0
            else:
                wait_until(lambda: results or destination.poll_queue(1), "the write completes")

        # After a failed migration, the source's memory is whole.
        source.reads_config = False
        source.connect_device(socket_path)
        assert source.run_request("flush", 0) == 0


def test_idle_second_device_is_not_served_after_a_restore_into_the_same_file(
    cluster, socket_path, log_file
):
    cluster.run_command("volume", "create", "second", "--size", "1M")
    attachment = cluster.run_command("volume", "attach", "second", "--protocol", "vhost-user-blk")
    with (
        contextlib.closing(VhostUserDriver()) as first,
        contextlib.closing(VhostUserDriver(first)) as second,
    ):
        first.connect_device(socket_path, log_file)
        second.connect_device(attachment["socket_path"], log_file)
        assert first.run_request("read", 0, bytearray(BLOCK_BYTES)) == 0
        wait_until(lambda: second.get_used_flags() & LOG_TAG_MASK, "the idle ring is tagged", 30)
        second.frontend_address = 2 * MIB
        second.connect_device(attachment["socket_path"])
        wait_for_refusal(cluster)


def test_migrated_guest_writes_to_no_device_if_a_later_one_has_outdated_pages(
    cluster, socket_path, log_file
):
    cluster.run_command("volume", "create", "second", "--size", "1M")
    attachment = cluster.run_command("volume", "attach", "second", "--protocol", "vhost-user-blk")
    with contextlib.ExitStack() as stack:
        first, second = (
            stack.enter_context(contextlib.closing(VhostUserDriver())) for _ in range(2)
        )
        second.connect_device(attachment["socket_path"], log_file)
        assert second.run_request("read", 0, bytearray(BLOCK_BYTES)) == 0
        second = stack.enter_context(contextlib.closing(second.migrate_rings()))
        wait_until(lambda: cluster.get_volume_status("second")["connection_count"] == 0, "it ends")
        # QEMU connects all devices, and then starts one after the other.
        connection = socket.socket(socket.AF_UNIX)
        connection.connect(attachment["socket_path"])
        wait_until(lambda: cluster.get_volume_status("second")["connection_count"], "it connects")
        results = []
        first.submit_request(BlockRequest("write", 0, 512, bytearray(512), results.append))
        first.connect_device(socket_path)
        second.start_device(connection)
        wait_for_refusal(cluster)
        time.sleep(2.5)  # Beyond the wait for devices without a driver.
        assert cluster.get_volume_status("volume")["written_bytes"] == 0


def test_restored_guest_is_not_served_if_its_log_tag_collides(cluster, socket_path, log_file):
    with contextlib.closing(VhostUserDriver()) as driver:
        driver.connect_device(socket_path, log_file)
        assert driver.run_request("read", 0, bytearray(BLOCK_BYTES)) == 0
        driver.frontend_address = LOG_TAG_MASK // 2 * 2 * MIB  # A multiple of the number of tags.
        driver.connect_device(socket_path)
        results = []
        driver.submit_request(BlockRequest("write", 0, 512, bytearray(512), results.append))
        wait_for_refusal(cluster)
        driver.poll_queue(1)
        assert not results and cluster.get_volume_status("volume")["written_bytes"] == 0


@pytest.mark.parametrize("remaining_bytes", [0, BLOCK_BYTES - 512])
def test_write_from_shrunk_memory_and_later_requests_have_no_effect(
    cluster, socket_path, remaining_bytes
):
    saved_data = bytearray(b"A" * 2 * BLOCK_BYTES)
    with open_device(socket_path) as driver:
        assert driver.run_request("write", 0, saved_data) == 0
        cluster.run_command("volume", "sync", "volume")
        cluster.pause_processes(cluster.server_names)
        wait_until(lambda: is_write_waiting(cluster, driver, saved_data), "a write waits")
        driver.submit_request(BlockRequest("trim", BLOCK_BYTES, BLOCK_BYTES, None, print))
        driver.poll_queue(0.2)
        driver.shrink_last_request(remaining_bytes)
        cluster.inject_faults("resume", cluster.server_names)
        wait_until(lambda: cluster.get_volume_status("volume")["connection_count"] == 0,
                   "the agent closes the connection")
    cluster.run_command("volume", "detach", "volume", "--force")  # This process may reconnect.
    with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
        assert handle.pread(len(saved_data), 0).count(b"A") == len(saved_data)


def test_driver_with_one_request_at_a_time_keeps_the_memory_behind_its_ring(socket_path):
    with open_device(socket_path) as driver:
        for index in range(3):
            assert driver.run_request("write", 0, bytearray([index]) * 512) == 0
            assert driver.get_word_behind_used_ring() == 0
            driver.connect_device(socket_path)


def test_request_above_the_advertised_size_succeeds(socket_path):
    data = bytearray(os.urandom(70 * MIB + 512))
    actual_data = bytearray(len(data))
    with open_device(socket_path) as driver:
        assert driver.run_request("write", 512, data) == 0
        assert driver.run_request("read", 512, actual_data) == 0
        is_equal = actual_data == data
        assert is_equal
        assert driver.run_request("read", len(data), last_sector := bytearray(512)) == 0
        assert last_sector == data[-512:]


def test_aliased_writes_take_bounded_memory(cluster):
    """N1124."""
    request_bytes = 4064 * MIB
    cluster.run_command("volume", "create", "large", "--size", "2T")
    attachment = cluster.run_command("volume", "attach", "large", "--protocol", "vhost-user-blk")
    cluster.run_command("volume", "set", "large", "--iops-limit", 1)
    with open_device(attachment["socket_path"]) as driver:
        initial_bytes = cluster.get_resident_bytes("agent0", "RssAnon")
        for index in range(512):
            request = BlockRequest("write", index * request_bytes, request_bytes, None, print)
            driver.submit_request(request)
        driver.poll_queue(2)
        wait_until(lambda: cluster.get_volume_status("large")["throttled_seconds"] > 0, "it waits")
        assert cluster.get_resident_bytes("agent0", "RssAnon") - initial_bytes < 32 * MIB


def test_chain_with_as_many_buffers_as_the_queue_has_entries_succeeds(socket_path):
    data = bytearray(os.urandom(4 * MIB))
    actual_data = bytearray(len(data))
    results = []
    with open_device(socket_path) as driver:
        driver.segment_count_max = 1022
        for kind, buffer in (("write", data), ("read", actual_data)):
            driver.submit_request(BlockRequest(kind, 0, len(data), buffer, results.append))
            wait_until(lambda: driver.poll_queue(1) or not driver.list_open_requests(),
                       f"the {kind} completes", 30)
    is_equal = actual_data == data
    assert results == [0, 0] and is_equal


def test_disabled_queue_does_not_stop_the_enabled_one(socket_path):
    results = []
    with open_device(socket_path) as driver:
        driver.add_disabled_queue()
        driver.submit_request(BlockRequest("flush", 0, 0, None, results.append))
        wait_until(lambda: results or driver.poll_queue(1), "the flush completes", 30)
    assert results == [0]


def test_blocking_events_do_not_stop_the_agent(cluster, socket_path):
    with open_device(socket_path) as driver:
        assert driver.run_request("flush", 0) == 0
        driver.make_events_block()
        driver.submit_request(BlockRequest("write", 0, 512, bytearray(512), print))
        wait_until(lambda: cluster.get_volume_status("volume")["written_bytes"] != 0, "it is taken")
        assert cluster.get_volume_status("volume")["status_error"] is None


def is_write_waiting(cluster, driver, data):
    """Rewrites the first block, unless the previous write is still open."""
    if not driver.list_open_requests():
        driver.submit_request(BlockRequest("write", 0, BLOCK_BYTES, data[:BLOCK_BYTES], print))
    driver.poll_queue(0.2)
    status = cluster.get_volume_status("volume")
    return driver.list_open_requests() and status["backpressure_reason"] in STALL_REASONS
