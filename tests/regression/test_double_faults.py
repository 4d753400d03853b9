"""Faults that stay in place, and the commands that concern them."""

import contextlib
import json
import socket
import time

import pytest

from support.api_server import ApiServer
from support.block_io import open_export, verify_pattern, write_pattern
from support.polling import wait_until
from support.units import MIB


@contextlib.contextmanager
def drop_connection_requests(addresses):
    """Makes the ports of stopped daemons silent: Linux drops a SYN while the backlog is full."""
    with contextlib.ExitStack() as stack:
        for address in addresses:
            host, port = address.rsplit(":", 1)
            stack.enter_context(socket.create_server((host, int(port)), backlog=0))
            filler = stack.enter_context(socket.socket())
            filler.setblocking(False)
            filler.connect_ex((host, int(port)))
        yield


def test_volume_attaches_after_two_failed_disks_of_a_column_are_declared_lost(start_cluster):
    cluster = start_cluster(server_count=5, disks_per_server=1, agent_count=1)
    cluster.run_command("volume", "create", "data", "--size", "4M", "--stripe-width", 3)
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        write_pattern(handle, 1, 4 * MIB)
    cluster.detach_volume("data")
    survivor, *others = cluster.get_volume_status("data")["columns"][0]["disks"]
    cluster.inject_faults("kill", [disk["name"].split("/")[0] for disk in others])
    wait_until(lambda: list(cluster.directory.rglob(f"*@survivor-{survivor['id']}")),
               "the survivor's saved membership")
    for disk in others:
        cluster.run_command("disk", "declare-lost", disk["id"], "--yes")

    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        verify_pattern(handle, 1, 4 * MIB)


def test_silent_disks_of_a_silent_writer_are_declared_lost_only_if_powered_off(start_cluster):
    """N1100."""
    cluster = start_cluster(server_count=5, disks_per_server=1, agent_count=2)
    cluster.run_command("volume", "create", "data", "--size", "4M", "--stripe-width", 3,
                        "--flush-mode", "durable")
    attachment = cluster.run_command("volume", "attach", "data", "--agent", "agent0")
    with open_export(attachment["uri"]) as handle:
        write_pattern(handle, 1, 4 * MIB)
        handle.flush()
    survivor, *others = cluster.get_volume_status("data")["columns"][0]["disks"]
    server_names = [disk["name"].split("/")[0] for disk in others]
    cluster.inject_faults("kill", ["agent0", *server_names])
    wait_until(lambda: list(cluster.directory.rglob(f"*@survivor-{survivor['id']}")),
               "the survivor's saved membership")
    addresses = [disk["address"] for disk in cluster.run_command("disk", "list")
                 if disk["name"].split("/")[0] in server_names]
    with drop_connection_requests(addresses):
        message = cluster.run_refused_command("disk", "declare-lost", others[0]["id"], "--yes")
        assert "--powered-off" in message
        for disk in others:
            cluster.run_command("disk", "declare-lost", disk["id"], "--yes", "--powered-off")

    attachment = cluster.run_command("volume", "attach", "data", "--agent", "agent1", "--force")
    with open_export(attachment["uri"]) as handle:
        verify_pattern(handle, 1, 4 * MIB)


@pytest.mark.parametrize("fault", [["fail"], ["stall", "--seconds", 3600]], ids=["fail", "stall"])
def test_volume_attaches_beside_a_stopped_server_and_a_bad_disk(start_cluster, fault):
    cluster = start_cluster(server_count=5, disks_per_server=1, agent_count=1)
    cluster.run_command("volume", "create", "data", "--size", "4M", "--stripe-width", 3)
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        write_pattern(handle, 1, 4 * MIB)
    cluster.detach_volume("data")
    _, stopped, witness = cluster.get_volume_status("data")["columns"][0]["disks"]
    cluster.inject_fault("kill", stopped["name"].split("/")[0])
    cluster.inject_fault(fault[0], witness["name"], *fault[1:])
    wait_until(lambda: list(cluster.directory.rglob(f"*@survivor-{witness['id']}")),
               "the witness's saved membership", 60)

    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        verify_pattern(handle, 1, 4 * MIB)


def test_takeover_leaves_a_hung_or_stopped_agent_its_volume(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=2,
                            settings={"agent.takeover_after": "1ms"})
    cluster.run_command("volume", "create", "data", "--size", "4M")
    cluster.run_command("volume", "attach", "data", "--agent", "agent0")
    attach = ["volume", "attach", "data", "--agent", "agent1"]
    assert "taken over" not in cluster.run_refused_command(*attach, "--takeover-after", "0")
    assert "invalid" in cluster.run_refused_command(*attach, "--takeover-after", "soon")
    for fault in ("pause", "kill"):
        cluster.inject_fault(fault, "agent0")
        time.sleep(5)  # Two probes of the controller.
        assert "does not find its host silent" in cluster.run_refused_command(*attach)


def test_api_takeover_leaves_a_hung_agent_its_volume(start_cluster, tmp_path):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=2,
                            settings={"api.token_directory": str(tmp_path / "tokens")})
    api = ApiServer(cluster)
    token = api.administrator
    try:
        api.start()
        attach = ("POST", api.create_volume(token, "data") + "/attachments")
        owner = api.call_operation(token, *attach, {"agent": "agent0"})
        cluster.inject_fault("pause", "agent0")
        body = {"agent": "agent1", "takeover_after_seconds": 1}
        status, error = api.send_request(token, *attach, body)
        assert status == 409 and "does not find its host silent" in json.dumps(error)
        body["replaces"] = owner["attachment_id"]
        status, error = api.send_request(token, *attach, body)
        assert status == 400 and "excludes replaces" in json.dumps(error)
    finally:
        api.stop()


def test_exemption_survives_a_restart_of_the_server(small_cluster):
    def list_exempt_disks():
        disks = small_cluster.run_command("disk", "list")
        return [disk["name"] for disk in disks if disk["exempt"]]

    small_cluster.run_command("disk", "exempt", "--server", "server0")
    small_cluster.inject_fault("restart", "server0")
    small_cluster.wait_for_disk("server0/disk0", "up")
    assert list_exempt_disks() == ["server0/disk0"]
    small_cluster.run_command("disk", "exempt", "server0/disk0", "--cancel")
    assert not list_exempt_disks()


def test_export_passes_over_a_hung_local_agent(start_cluster, tmp_path):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=2)
    cluster.run_command("volume", "create", "data", "--size", "4M")
    cluster.run_command("snapshot", "create", "data@first")
    cluster.inject_fault("pause", "agent0")
    cluster.run_command("volume", "export", "data@first", tmp_path / "image")
    assert (tmp_path / "image").read_bytes() == bytes(4 * MIB)
