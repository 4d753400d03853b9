"""The holder keeps a client's connection while the agent restarts."""

import contextlib
import itertools
import os
import random
import socket
import stat
import struct
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import nbd
import pytest

from support.agent_process import read_command_line, run_agent
from support.block_io import open_export
from support.polling import TIMEOUT_SECONDS, wait_until
from support.step_killer import StepKiller
from support.units import KIB, MIB
from support.vhost_user import LOG_BYTES, BlockRequest, VhostUserDriver, open_device

BLOCK_BYTES = 4 * KIB
GET_FEATURES, GET_QUEUE_BASE, SET_QUEUE_KICK = 1, 11, 12
PROTOCOL = ("--protocol", "vhost-user-blk")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(server_count=3, disks_per_server=1, agent_count=1)


class CheckingDriver(VhostUserDriver):
    def get_used_index(self):
        """Stops the queue."""
        return struct.unpack("<4xI", self._call_backend(GET_QUEUE_BASE, bytes(8)))[0]

    def start_queue(self):
        self._send_message(SET_QUEUE_KICK, bytes(8), [self._kick_event])
        self._call_backend(GET_FEATURES, b"")

    def _call_backend(self, request, payload, descriptors=()):
        self._send_message(request, payload, descriptors)
        reply = self._socket.recv(4096)
        assert len(reply) >= 12 and struct.unpack_from("<I4xI", reply) == (request, len(reply) - 12)
        return reply[12:]


def attach_device(cluster, name="volume"):
    cluster.run_command("volume", "create", name, "--size", "64M")
    return cluster.run_command("volume", "attach", name, *PROTOCOL)["socket_path"]


def check_round_trip(driver):
    """Raises ConnectionError if the connection has ended."""
    data, actual_data = bytearray(os.urandom(BLOCK_BYTES)), bytearray(BLOCK_BYTES)
    assert driver.is_connected()
    assert driver.run_request("write", 0, data) == 0
    assert driver.run_request("read", 0, actual_data) == 0
    assert actual_data == data


def wait_for_disconnection(driver):
    wait_until(lambda: driver.poll_queue(0.1) or not driver.is_connected(), "the connection ends")


def restart_in_order(cluster):
    cluster.terminate_process("agent0")
    cluster.inject_fault("restart", "agent0")


def count_log_lines(cluster, name, text):
    return (cluster.directory / f"logs/{name}.log").read_text().count(text)


def list_holder_files(cluster):
    names = []
    for path in Path(f"/proc/{cluster.list_processes()['holder0']['pid']}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            names.append(os.readlink(path))
    return names


def test_connection_survives_a_kill_at_each_step_of_each_message(cluster):
    socket_path = attach_device(cluster)
    log_file = os.memfd_create("log")
    os.ftruncate(log_file, LOG_BYTES)
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, log_file)
        killer = StepKiller(cluster, stack)
        for step_count in itertools.count(1):
            with contextlib.closing(CheckingDriver()) as driver:
                killer.set_remaining_count(step_count)
                # A duplicated reply shifts the later ones, and an omitted one is a timeout.
                driver.connect_device(socket_path, log_file)
                assert driver.size == 64 * MIB
                check_round_trip(driver)
                assert driver.get_used_index() == 2
            if killer.get_remaining_count():
                killer.set_remaining_count(0)
                break
            wait_until(lambda: killer.kill_count == step_count, "the agent has been killed")
        assert killer.kill_count == step_count - 1 > 60


@pytest.mark.parametrize("is_snapshot", [False, True])
def test_messages_are_answered_without_etcd_and_requests_wait(cluster, is_snapshot):
    socket_path = attach_device(cluster)
    if is_snapshot:
        cluster.run_command("snapshot", "create", "volume@first")
        attachment = cluster.run_command("volume", "attach", "volume@first", *PROTOCOL)
        socket_path = attachment["socket_path"]
    with contextlib.closing(CheckingDriver()) as driver:
        driver.connect_device(socket_path)
        assert driver.run_request("read", 0, bytearray(512)) == 0
        cluster.inject_fault("pause", "etcd0")
        cluster.inject_fault("restart", "agent0")
        results = []
        driver.submit_request(BlockRequest("read", 0, 512, bytearray(512), results.append))
        assert driver.get_used_index() == 1
        driver.start_queue()
        driver.poll_queue(0.5)
        assert driver.is_connected() and not results
        cluster.inject_fault("resume", "etcd0")
        wait_until(lambda: results or driver.poll_queue(1), "the read completes")
        assert results == [0]


def test_new_client_gets_no_reply_before_the_volume_has_resumed(cluster):
    socket_path = attach_device(cluster)
    cluster.inject_fault("pause", "etcd0")
    cluster.inject_fault("restart", "agent0")
    with contextlib.closing(VhostUserDriver()) as driver, ThreadPoolExecutor() as executor:
        connecting = executor.submit(driver.connect_device, socket_path)
        is_waiting = not wait([connecting], timeout=3).done
        cluster.inject_fault("resume", "etcd0")
        connecting.result()
        assert is_waiting
        check_round_trip(driver)


def test_connections_move_to_the_threads_of_the_next_agent(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1,
                            settings={"agent.threads": "3"})
    with contextlib.ExitStack() as stack:
        drivers = [
            stack.enter_context(open_device(attach_device(cluster, f"volume{index}")))
            for index in range(6)
        ]
        command = read_command_line(cluster, "agent0")
        command[command.index("--threads") + 1] = "2"
        cluster.inject_fault("kill", "agent0")
        with run_agent(cluster, command):
            for driver in drivers:
                assert driver.run_request("read", 0, bytearray(512)) == 0


@pytest.mark.parametrize("cause", ["lost", "taken"])
def test_connections_of_an_ended_attachment_are_closed(start_cluster, cause):
    cluster = start_cluster(server_count=3, disks_per_server=1)
    socket_path = attach_device(cluster)
    uri = cluster.attach_new_volume("second", "1M")["uri"]
    with open_device(socket_path) as driver, open_export(uri) as handle:
        check_round_trip(driver)
        cluster.terminate_process("agent0")
        results = []
        driver.submit_request(BlockRequest("flush", 0, 0, None, results.append))
        if cause == "lost":
            for path in cluster.get_local_buffer_directory().iterdir():
                path.unlink()
        else:
            for name in ("volume", "second"):
                cluster.run_command("volume", "attach", name, "--agent", "agent1", "--force")
        driver.poll_queue(0.1)
        assert driver.is_connected()
        cluster.inject_fault("restart", "agent0")
        wait_for_disconnection(driver)
        assert not results
        with pytest.raises(nbd.Error):
            handle.pread(512, 0)
    assert not Path(socket_path).exists()
    wait_until(lambda: not any("memfd" in name for name in list_holder_files(cluster)),
               "the holder has released all files")


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_running_agent_refills_its_holder(cluster, fault):
    socket_path = attach_device(cluster)
    cluster.inject_fault(fault, "holder0")
    with open_device(socket_path) as driver:
        check_round_trip(driver)
        cluster.inject_fault("restart" if fault == "kill" else "resume", "holder0")
        wait_until(lambda: any("memfd:guest" in name for name in list_holder_files(cluster)),
                   "the holder has the guest's memory")
        check_round_trip(driver)
        cluster.inject_fault("restart", "agent0")
        check_round_trip(driver)


def test_agent_continues_a_connection_of_a_holder_that_was_paused_at_its_start(cluster):
    with open_device(attach_device(cluster)) as driver:
        check_round_trip(driver)
        cluster.inject_fault("pause", "holder0")
        cluster.inject_fault("restart", "agent0")
        cluster.run_command("volume", "sync", "volume")
        cluster.inject_fault("resume", "holder0")
        check_round_trip(driver)
        cluster.inject_fault("restart", "agent0")
        check_round_trip(driver)


def test_holder_disconnects_after_the_outage_timeout(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1,
                            settings={"holder.outage_timeout": "500ms"})
    socket_path = attach_device(cluster)
    with open_device(socket_path) as driver:
        driver.poll_queue(1)
        check_round_trip(driver)
        cluster.inject_fault("kill", "agent0")
        wait_for_disconnection(driver)
        assert wait_until(lambda: count_log_lines(cluster, "holder0", "holder.outage_timeout"),
                          "the holder's logging thread has written the cause") == 1
        cluster.inject_fault("restart", "agent0")
        cluster.run_command("volume", "sync", "volume")
        driver.connect_device(socket_path)
        check_round_trip(driver)


def test_client_that_leaves_during_the_outage_frees_its_memory_and_its_slot(cluster):
    uri = cluster.attach_new_volume("second", "1M")["uri"]
    with open_device(attach_device(cluster)) as driver:
        handle = nbd.NBD()
        handle.connect_uri(uri)
        check_round_trip(driver)
        cluster.terminate_process("agent0")
        del handle
    wait_until(lambda: not any("memfd:guest" in name for name in list_holder_files(cluster)),
               "the holder has released the guest's memory")
    cluster.inject_fault("restart", "agent0")
    for name in ("volume", "second"):
        cluster.run_command("volume", "sync", name)
        cluster.run_command("volume", "detach", name)  # This process still runs.


def test_group_of_the_socket_directory_cannot_use_the_holder(cluster):
    path = Path(cluster.list_processes()["holder0"]["address"])
    path.parent.chmod(0o2710)
    cluster.inject_fault("restart", "holder0")
    assert stat.S_IMODE(path.stat().st_mode) == 0o600


def test_holder_exits_when_its_socket_is_removed(cluster):
    Path(cluster.list_processes()["holder0"]["address"]).unlink()
    wait_until(lambda: not cluster.list_processes()["holder0"]["running"], "the holder exits")
    cluster.inject_fault("restart", "holder0")


def test_second_holder_is_refused(cluster):
    assert "in use" in cluster.run_refused_command("holder")
    with open_device(attach_device(cluster)) as driver:
        cluster.inject_fault("restart", "agent0")
        check_round_trip(driver)


def test_idle_nbd_connection_survives_orderly_restarts(cluster):
    uri = cluster.attach_new_volume("volume", "1M")["uri"]
    with open_export(uri) as handle:
        handle.pwrite(b"A" * 512, 0)
        cluster.run_command("snapshot", "create", "volume@first")
        with open_export(cluster.run_command("volume", "attach", "volume@first")["uri"]) as reader:
            for _ in range(2):
                restart_in_order(cluster)
            assert reader.pread(512, 0) == b"A" * 512
        handle.pwrite(b"B" * 512, 512)
        assert handle.pread(1024, 0) == b"A" * 512 + b"B" * 512
        assert cluster.get_volume_status("volume")["connection_count"] == 1
        with pytest.raises(nbd.Error), open_export(uri):
            pass


@pytest.mark.parametrize("sent_size", [5, 28, 28 + 300 * KIB])
def test_nbd_request_continues_after_a_restart_in_its_middle(cluster, sent_size):
    data = os.urandom(MIB)
    request = struct.pack(">IHHQQI", 0x25609513, 0, 1, 7, 0, len(data)) + data
    with open_export(cluster.attach_new_volume("volume", "1M")["uri"]) as handle:
        with socket.socket(fileno=os.dup(handle.aio_get_fd())) as connection:
            connection.settimeout(TIMEOUT_SECONDS)
            connection.sendall(request[:sent_size])
            restart_in_order(cluster)
            connection.sendall(request[sent_size:sent_size + 3])
            restart_in_order(cluster)
            connection.sendall(request[sent_size + 3:])
            assert connection.recv(16) == struct.pack(">IIQ", 0x67446698, 0, 7)
        is_equal = handle.pread(len(data), 0) == data
        assert is_equal


@pytest.mark.parametrize("sends_disconnect", [True, False])
def test_nbd_writes_of_a_client_that_closes_during_the_outage_finish_only_after_disc(
        cluster, sends_disconnect):
    def encode_header(command, offset=0, size=0):
        return struct.pack(">IHHQQI", 0x25609513, 0, command, offset, offset, size)

    cluster.run_command("volume", "create", "volume", "--size", "1M")
    uri = cluster.run_command("volume", "attach", "volume", "--max-connections", 2)["uri"]
    with open_export(uri) as other_handle:
        handle = nbd.NBD()
        handle.connect_uri(uri)
        cluster.terminate_process("agent0")
        with socket.socket(fileno=os.dup(handle.aio_get_fd())) as connection:
            for offset in (0, 512):
                connection.sendall(encode_header(1, offset, 512) + b"A" * 512)
            if sends_disconnect:
                connection.sendall(encode_header(2))
            connection.shutdown(socket.SHUT_RDWR)
        # This write is issued after the close, so it must take effect last.
        cookie = other_handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"B" * 512)), 0)
        cluster.inject_fault("restart", "agent0")
        while not other_handle.aio_command_completed(cookie):
            other_handle.poll(-1)
        expected_tail = b"A" * 512 if sends_disconnect else bytes(512)
        assert other_handle.pread(1024, 0) == b"B" * 512 + expected_tail


def test_nbd_load_continues_through_orderly_restarts(cluster):
    source = random.Random(1)
    expected = bytearray(16 * MIB)
    pattern = source.randbytes(2 * MIB)
    stop_event = threading.Event()

    def run_load(handle):
        while not stop_event.is_set():
            cookies = []
            for _ in range(16):
                size = 512 * source.randint(1, 2048)
                offset = 512 * source.randrange((len(expected) - size) // 512)
                start = source.randrange(MIB)
                expected[offset:offset + size] = data = bytearray(pattern[start:start + size])
                cookies.append(handle.aio_pwrite(nbd.Buffer.from_bytearray(data), offset))
            for cookie in cookies:
                while not handle.aio_command_completed(cookie):
                    handle.poll(-1)
            assert handle.pread(MIB, 8 * MIB) == expected[8 * MIB:9 * MIB]

    uri = cluster.attach_new_volume("volume", len(expected))["uri"]
    with open_export(uri) as handle, ThreadPoolExecutor() as executor:
        load = executor.submit(run_load, handle)
        try:
            for _ in range(4):
                wait_until(lambda: load.done() or cluster.get_volume_status("volume")
                           ["written_bytes"], "the load continues")
                restart_in_order(cluster)
        finally:
            stop_event.set()
        load.result()
        is_equal = handle.pread(len(expected), 0) == expected
        assert is_equal


def test_nbd_connection_with_a_waiting_request_does_not_hold_the_stop_back(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1,
                            settings={"agent.stop_timeout": "4s"})
    with open_export(cluster.attach_new_volume("volume", "1M", "--iops-limit", 1)["uri"]) as handle:
        for _ in range(600):
            handle.aio_pread(nbd.Buffer(512), 0)
        cluster.terminate_process("agent0")
        with pytest.raises(nbd.Error):
            handle.flush()
