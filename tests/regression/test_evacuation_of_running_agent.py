"""`agent evacuate` refuses a running agent that the command itself cannot talk to."""

import contextlib
import os
import re
import select
import socket
import socketserver
import threading
import time
from pathlib import Path

import pytest

from support.agent_process import read_command_line, run_agent
from support.etcd_recovery import run_etcdctl
from support.polling import wait_until


def get_agent_row(cluster, name):
    return next(row for row in cluster.run_command("agent", "list") if row["name"] == name)


def test_evacuation_refuses_an_agent_with_another_key(small_cluster, tmp_path):
    cluster = small_cluster
    cluster.attach_new_volume("data", "1M")
    key = (cluster.directory / "cluster.key").read_text()
    key_path = tmp_path / "other.key"
    key_path.touch(0o600)
    key_path.write_text(("1" if key[0] == "0" else "0") + key[1:])
    command = read_command_line(cluster, "agent0")
    cluster.inject_fault("kill", "agent0")
    with run_agent(cluster, [*command, "--set", f"cluster.key_file={key_path}"]):
        wait_until(lambda: "authentication" in str(get_agent_row(cluster, "agent0")),
                   "agent0 refuses the handshake")
        assert "responds" in cluster.run_refused_command("agent", "evacuate", "agent0", "--yes")


def has_challenged_or_registered(cluster):
    records = run_etcdctl(cluster, "get", "--prefix", "/firn/", "--print-value-only")
    return re.search(r'"challenge_count":[1-9]|127\.0\.0\.2', records)


def test_evacuation_refuses_an_agent_that_starts_at_another_address(small_cluster):
    cluster = small_cluster
    cluster.attach_new_volume("data", "1M")
    command = read_command_line(cluster, "agent0")
    cluster.inject_fault("kill", "agent0")
    # The agent rejects the connections that are made to its registered address.
    with run_agent(cluster, [*command, "--advertise-host", "127.0.0.2"]):
        wait_until(lambda: has_challenged_or_registered(cluster), "agent0 has started")
        assert "pass --force" in cluster.run_refused_command(
            "agent", "evacuate", "agent0", "--yes")


def test_evacuation_refuses_an_agent_that_answers_a_challenge_meanwhile(small_cluster):
    cluster = small_cluster
    cluster.attach_new_volume("data", "1M")
    command = read_command_line(cluster, "agent0")
    cluster.terminate_process("agent0")
    with run_agent(cluster, [*command, "--advertise-host", "127.0.0.2"]):
        wait_until(lambda: has_challenged_or_registered(cluster), "agent0 has started")
    start_time = time.monotonic()
    evacuation = cluster.start_command("agent", "evacuate", "agent0", "--yes")
    time.sleep(1.5)
    is_waiting = evacuation.is_running()
    cluster.inject_fault("restart", "agent0")
    if not is_waiting or time.monotonic() > start_time + 4:
        evacuation.wait_for_output()
        pytest.skip("the host was too slow to start agent0 while the command waits")
    assert evacuation.wait_for_output()[0] != 0
    assert cluster.get_volume_status("data")["state"] == "attached"


def has_local_port(process_id, port):
    links = set()
    for path in Path(f"/proc/{process_id}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            links.add(os.readlink(path))
    # A listing can omit a socket while others are created or closed.
    for _ in range(3):
        with open("/proc/net/tcp") as table:
            for fields in map(str.split, table):
                if fields[1].endswith(f":{port:04X}") and f"socket:[{fields[9]}]" in links:
                    return True
    return False


@contextlib.contextmanager
def run_selective_proxy(port, process_id):
    """Forwards the connections of `process_id` from 127.0.0.2 to 127.0.0.1, and ignores others."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError):
                if has_local_port(process_id, self.client_address[1]):
                    self.forward_bytes()
                else:
                    while self.request.recv(4096):
                        pass

        def forward_bytes(self):
            with socket.create_connection(("127.0.0.1", port)) as upstream:
                peers = {self.request: upstream, upstream: self.request}
                while True:
                    source = select.select(list(peers), [], [])[0][0]
                    if not (content := source.recv(65536)):
                        return
                    peers[source].sendall(content)

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = True
        daemon_threads = True

    with Server(("127.0.0.2", port), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


@pytest.mark.parametrize("agent_count, options", [(2, []), (3, ["--to", "agent2"])])
def test_evacuation_refuses_an_agent_that_only_another_agent_reaches(
    start_cluster, agent_count, options
):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=agent_count,
                            settings={"agent.threads": "1"})
    cluster.attach_new_volume("data", "1M")
    processes = cluster.list_processes()
    port = int(processes["agent0"]["address"].split(":")[1])
    command = read_command_line(cluster, "agent0")
    cluster.inject_fault("kill", "agent0")
    with (run_selective_proxy(port, processes["agent1"]["pid"]),
          run_agent(cluster, [*command, "--advertise-host", "127.0.0.2"])):
        wait_until(lambda: "127.0.0.2" in get_agent_row(cluster, "agent0")["address"],
                   "agent0 registers")
        assert "responds, so its guests" in cluster.run_refused_command(
            "agent", "evacuate", "agent0", "--yes", *options)
