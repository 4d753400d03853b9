"""The promises of docs/security.md, on a running cluster."""

import concurrent.futures
import contextlib
import os
import resource
import socket
import threading
from pathlib import Path

from support import rpc_frames
from support.block_io import make_pattern, open_export, run_tool, verify_pattern, write_pattern
from support.command_line import CommandLine
from support.dev_cluster import FREQUENT_MAINTENANCE
from support.polling import TIMEOUT_SECONDS, wait_until
from support.units import KIB, MIB

HANDSHAKE_COUNT_MAX = 256
SECRET = b"a tenant's secret 0123456789abc\n"


def list_descriptors(pid):
    targets = []
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.append(os.readlink(path))
    return targets


def list_listening_ports(pid):
    """Asserts that all of the process's TCP listeners are on 127.0.0.1."""
    descriptors = set(list_descriptors(pid))
    ports = []
    for table in Path("/proc/net").glob("tcp*"):
        for fields in map(str.split, table.read_text().splitlines()[1:]):
            if fields[3] == "0A" and f"socket:[{fields[9]}]" in descriptors:
                host, port = fields[1].split(":")
                assert host == "0100007F"
                ports.append(int(port, 16))
    return ports


def connect_to_port(port):
    return socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS)


def is_on_any_disk(cluster, data):
    for name in cluster.disk_names:
        with cluster.get_disk_path(name).open("rb") as file:
            if any(data in chunk for chunk in iter(lambda: file.read(8 * MIB), b"")):
                return True
    return False


def test_every_port_refuses_wrong_key_address_version_replay_and_early_request(cluster):
    cluster_id = cluster.run_command("cluster", "check-config")["cluster_id"]
    key = (cluster.directory / "cluster.key").read_text().strip()
    request = rpc_frames.encode_frame(rpc_frames.REQUEST, method=rpc_frames.LIST_KEYS_METHOD)
    refusals = [({"key": "0" * 64}, b"keys differ"),
                ({"key": key, "server_address": "127.0.0.1:1"}, b"advertises"),
                ({"key": key, "version": 1}, b"requires version 2")]
    for process in cluster.list_processes().values():
        ports = list_listening_ports(process["pid"])
        assert bool(ports) == (process["role"] != "holder")
        for port in ports if process["role"] != "etcd" else []:
            with connect_to_port(port) as connection:
                session = rpc_frames.Session(connection, cluster_id, key)
                assert session.answer_type == rpc_frames.SERVER_PROOF, session.answer_body
                for _ in range(2):
                    assert session.call_method(rpc_frames.LIST_KEYS_METHOD) == rpc_frames.REPLY
                connection.sendall(session.sent_frames[-1])
                assert connection.recv(1) == b""
            recorded = session.sent_frames[:2]
            for arguments, expected_message in refusals:
                with connect_to_port(port) as connection:
                    session = rpc_frames.Session(connection, cluster_id, **arguments)
                    assert session.answer_type == rpc_frames.ERROR and connection.recv(1) == b""
                    assert expected_message in session.answer_body
            for frames in (recorded, [request], [recorded[0], request]):
                with connect_to_port(port) as connection:
                    answers = [rpc_frames.exchange_frame(connection, frame) for frame in frames]
                    assert answers[-1][0] == rpc_frames.ERROR and connection.recv(1) == b""


def test_unauthenticated_connections_use_bounded_descriptors_and_memory(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    server = cluster.list_processes()["server0"]
    partial_frame = rpc_frames.encode_frame(rpc_frames.HELLO, bytes(KIB))[:-1]
    uri = cluster.attach_new_volume("volume", "16M")["uri"]
    initial_count = len(list_descriptors(server["pid"]))
    initial_bytes = cluster.get_resident_bytes("server0", "RssAnon")
    with contextlib.ExitStack() as stack, open_export(uri) as handle:
        connections = []
        for _ in range(4 * HANDSHAKE_COUNT_MAX):
            port = int(server["address"].rpartition(":")[2])
            connections.append(stack.enter_context(connect_to_port(port)))
            connections[-1].sendall(partial_frame)
        write_pattern(handle, 1, MIB)
        cluster.run_command("volume", "sync", "volume")
        for connection in connections[:3 * HANDSHAKE_COUNT_MAX:64]:
            assert connection.recv(1) == b""
            # Evicted connections close asynchronously, so one batch may overlap with the next.
            assert len(list_descriptors(server["pid"])) <= initial_count + 2 * HANDSHAKE_COUNT_MAX
        assert cluster.get_resident_bytes("server0", "RssAnon") <= initial_bytes + 64 * MIB
        wait_until(lambda: cluster.get_disk("server0/disk0", "up"), "a new client is served")
        verify_pattern(handle, 1, MIB)


def test_files_and_sockets_are_private(cluster):
    socket_path = Path(cluster.attach_new_volume("volume", "16M")["socket_path"])
    buffer_directory = cluster.get_local_buffer_directory()
    paths = [socket_path, cluster.directory / "cluster.key", next(buffer_directory.iterdir()),
             cluster.get_disk_path("server0/disk0"), buffer_directory]
    assert [path.stat().st_mode & 0o777 for path in paths] == [0o600] * 4 + [0o700]
    socket_path.parent.chmod(0o2710)
    shared_path = Path(cluster.attach_new_volume("shared", "16M")["socket_path"])
    assert shared_path.stat().st_mode & 0o777 == 0o660


def test_key_rotation_and_tls_rollout_interrupt_no_write(start_cluster):
    cluster = start_cluster(agent_count=1)
    # The operator's host has its own copies. All daemons share the cluster's key file.
    shared_key_path = cluster.directory / "cluster.key"
    hosts = {}
    for name in ("operator", "outdated"):
        (cluster.directory / name).mkdir()
        run_tool("cp", "-p", cluster.config_path, shared_key_path, cluster.directory / name)
        hosts[name] = CommandLine(cluster.directory / name / "firn.toml")
    operator = hosts["operator"]

    def distribute_keys(expected_ids):
        run_tool("cp", cluster.directory / "operator/cluster.key", shared_key_path)
        wait_until(
            lambda: all(daemon["key_ids"] == expected_ids
                        for daemon in operator.run_command("cluster", "key", "list")),
            f"all daemons have the keys {expected_ids}",
        )

    def write_until_stopped(handle):
        seed = 0
        while not stopped.wait(0.02):
            seed += 1
            write_pattern(handle, seed, MIB)
            handle.flush()
            verify_pattern(handle, seed, MIB)

    attachment = cluster.attach_new_volume("volume", "16M", "--flush-mode", "durable")
    stopped = threading.Event()
    with open_export(attachment["uri"]) as handle, concurrent.futures.ThreadPoolExecutor() as pool:
        writer = pool.submit(write_until_stopped, handle)
        try:
            cluster.run_command("dev", "up", "--dir", cluster.directory, "--set=cluster.tls=true")
            cluster.inject_fault("restart", "server0")
            cluster.wait_for_redundancy()
            key_ids = operator.run_command("cluster", "key", "add")["key_ids"]
            retire = ("cluster", "key", "retire", "--yes")
            assert f"{key_ids[1]} is missing on" in operator.run_refused_command(*retire)
            shared_key_path.write_text("truncated")
            log_path = cluster.directory / "logs/agent0.log"
            wait_until(lambda: "keeping the current" in log_path.read_text(), "the agent reports")
            distribute_keys(key_ids)
            cluster.inject_fault("kill", "server3")
            assert "server server3" in operator.run_refused_command(*retire)
            cluster.inject_fault("restart", "server3")
            assert operator.run_command(*retire)["key_ids"] == key_ids[1:]
            distribute_keys(key_ids[1:])
            operator.run_command("volume", "sync", "volume")
        finally:
            stopped.set()
        writer.result()
    daemons = operator.run_command("cluster", "key", "list")
    assert [daemon["name"] for daemon in daemons if daemon["tls"]] == ["server0", "server3"]
    assert "keys differ" in hosts["outdated"].run_refused_command("volume", "sync", "volume")
    assert cluster.get_volume_status("volume")["generation"] == attachment["generation"]
    for name in cluster.server_names:
        assert "keys differ" not in (cluster.directory / f"logs/{name}.log").read_text()


def test_new_volume_never_shows_data_of_a_deleted_one(start_cluster):
    # Without discards, the disks keep the old bytes in the slots that the new volume reuses.
    cluster = start_cluster(server_count=3, disks_per_server=1, disk_size="512M", agent_count=1,
                            settings={**FREQUENT_MAINTENANCE, "server.discard_delay": "1d"})
    size = 32 * MIB
    with open_export(cluster.attach_new_volume("volume", size)["uri"]) as handle:
        for offset in range(0, size, MIB):
            handle.pwrite(SECRET * (MIB // len(SECRET)), offset)
    cluster.detach_volume("volume")
    cluster.run_command("volume", "delete", "volume", "--yes")
    wait_until(lambda: not any(disk["column_count"] for disk in cluster.list_disks()),
               "the disks have dropped the volume")
    assert is_on_any_disk(cluster, SECRET)

    uri = cluster.attach_new_volume("volume", size // 2)["uri"]
    cluster.run_command("volume", "resize", "volume", "--size", size)
    expected = bytearray(size)
    with open_export(uri) as handle:
        for offset in range(512, size // 2, 100 * KIB):
            expected[offset:offset + 1536] = make_pattern(1, offset, 1536)
            handle.pwrite(bytes(expected[offset:offset + 1536]), offset)
            handle.trim(4 * KIB, offset + 8 * KIB)
        assert handle.pread(size, 0) == expected
    cluster.run_command("volume", "sync", "volume")
    cluster.cut_all_power()
    cluster.start()
    with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
        assert handle.pread(size, 0) == expected


def test_luks_volume_keeps_plaintext_off_the_disks(start_cluster, tmp_path):
    cluster = start_cluster(server_count=3, disks_per_server=1, disk_size="512M", agent_count=1)
    attachment = cluster.attach_new_volume("volume", "32M")
    plaintext = SECRET * (8 * MIB // len(SECRET))
    (tmp_path / "input").write_bytes(plaintext)
    (tmp_path / "passphrase").write_text("correct passphrase")
    secret = ("--object", f"secret,id=key,file={tmp_path}/passphrase")

    def format_image_options():
        return (f"driver=luks,key-secret=key,file.driver=nbd,file.server.type=unix,"
                f"file.server.path={attachment['socket_path']},"
                f"file.export={attachment['export_name']}")

    # With SHA-256, QEMU's first timing of the key derivation can be 0 ms, and it then fails.
    run_tool("qemu-img", "create", *secret, "-f", "luks", "-o",
             "key-secret=key,iter-time=10,hash-alg=ripemd160", attachment["uri"], "8M")
    run_tool("qemu-img", "convert", *secret, "-n", "-f", "raw", tmp_path / "input",
             "--target-image-opts", format_image_options())
    cluster.run_command("volume", "sync", "volume")
    cluster.cut_all_power()
    assert is_on_any_disk(cluster, b"LUKS\xba\xbe") and not is_on_any_disk(cluster, SECRET)
    cluster.start()
    attachment = cluster.run_command("volume", "attach", "volume")
    run_tool("qemu-img", "convert", *secret, "--image-opts", format_image_options(), "-O", "raw",
             tmp_path / "output")
    assert (tmp_path / "output").read_bytes()[:len(plaintext)] == plaintext
