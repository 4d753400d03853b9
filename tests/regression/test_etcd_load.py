"""A process costs etcd few connections and requests, however busy it is and whatever etcd does."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.command_line import CommandLine
from support.etcd_gate import WRITE_PATH, EtcdGate
from support.polling import wait_until
from support.units import MIB

AUTHENTICATION_PATH = b"/auth/authenticate"


def count_requests(gate, path):
    return sum(path in request for request in gate.json_requests)


def add_credentials(gate, tmp_path):
    """An etcd without authentication answers that the process needs no token."""
    password_path = tmp_path / "password"
    password_path.write_text("secret\n")
    password_path.chmod(0o600)
    gate.config_path.write_text(gate.config_path.read_text().replace(
        "[etcd]\n", f'[etcd]\nuser = "firn"\npassword_file = "{password_path}"\n'))


@pytest.fixture
def wide_cluster(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=12, disk_size="128M", agent_count=2)
    gate = EtcdGate(cluster)
    yield cluster, gate
    gate.close()


def test_controller_keeps_its_connections_through_concurrent_operations(small_cluster, etcd_gate):
    etcd_gate.restart_behind_gate("controller0")

    def use_volume(name):
        small_cluster.run_command("volume", "create", name, "--size", MIB)
        small_cluster.run_command("snapshot", "create", f"{name}@nightly")
        small_cluster.run_command("snapshot", "delete", f"{name}@nightly", "--yes")

    with ThreadPoolExecutor(20) as executor:
        list(executor.map(use_volume, [f"volume{index}" for index in range(20)]))
    assert count_requests(etcd_gate, WRITE_PATH) > 100
    # Nine for requests, eight for listings, and one for each watch.
    assert etcd_gate.connection_count <= 30


def test_forced_attach_does_not_read_each_disk(wide_cluster):
    cluster, gate = wide_cluster
    cluster.attach_new_volume("volume", 64 * MIB)
    CommandLine(gate.config_path).run_command(
        "volume", "attach", "volume", "--agent", "agent1", "--force")
    assert len(gate.json_requests) <= 24 < len(cluster.disk_names)
    assert gate.connection_count <= 10


def test_server_backs_off_while_etcd_is_down(wide_cluster):
    cluster, gate = wide_cluster
    gate.restart_behind_gate("server0")
    cluster.wait_for_disk("server0/disk0", "up")
    cluster.inject_fault("kill", "etcd0")
    time.sleep(2)
    first_count, start_time = gate.connection_count, time.monotonic()
    time.sleep(4)
    assert gate.connection_count - first_count <= 4 + 2 * (time.monotonic() - start_time)
    gate.json_requests.clear()
    cluster.inject_fault("restart", "etcd0")
    wait_until(lambda: gate.json_requests, "the server reads from etcd again")


def test_threads_of_a_server_share_one_authentication(small_cluster, etcd_gate, tmp_path):
    add_credentials(etcd_gate, tmp_path)
    etcd_gate.restart_behind_gate("server0")
    small_cluster.wait_for_disk("server0/disk0", "up")
    small_cluster.run_command("volume", "create", "volume", "--size", MIB)
    # The command that restarts the server passes the gate too.
    assert 1 <= count_requests(etcd_gate, AUTHENTICATION_PATH) <= 2


def test_slow_authentication_is_not_repeated(etcd_gate, tmp_path):
    add_credentials(etcd_gate, tmp_path)
    etcd_gate.response_delay_seconds = 10  # Longer than the command waits.
    assert "unavailable" in CommandLine(etcd_gate.config_path).run_refused_command("volume", "list")
    assert count_requests(etcd_gate, AUTHENTICATION_PATH) == 1


def test_token_that_gets_no_answer_is_replaced(small_cluster, etcd_gate, tmp_path):
    """So does an etcd that was restored from a snapshot treat a token of its earlier history."""
    add_credentials(etcd_gate, tmp_path)
    etcd_gate.restart_behind_gate("server0")
    small_cluster.wait_for_disk("server0/disk0", "up")
    first_count = count_requests(etcd_gate, AUTHENTICATION_PATH)
    etcd_gate.response_delay_seconds = 100
    wait_until(lambda: count_requests(etcd_gate, AUTHENTICATION_PATH) > first_count,
               "the server requests another token")


def test_slow_etcd_is_awaited(small_cluster, etcd_gate):
    small_cluster.run_command("volume", "create", "volume", "--size", MIB)
    etcd_gate.response_delay_seconds = 2.5  # A request is first abandoned after 2 s.
    command = CommandLine(etcd_gate.config_path).start_command("volume", "list")
    assert [volume["name"] for volume in command.wait_for_result()] == ["volume"]


def test_transaction_is_not_repeated_when_its_connection_closes(small_cluster, etcd_gate):
    small_cluster.run_command("volume", "create", "volume", "--size", MIB)
    etcd_gate.closes_at_next_write = True
    CommandLine(etcd_gate.config_path).run_command("volume", "set", "volume", "--iops-limit", 500)
    # The outcome is unknown, so the command reads the record before it writes again.
    is_write = [WRITE_PATH in request for request in etcd_gate.json_requests]
    first_index = is_write.index(True)
    assert is_write[first_index:first_index + 2] == [True, False]
    assert small_cluster.get_volume_status("volume")["iops_limit"] == 500
