"""What a forced attach and an evacuation do with an owner that is not gone."""

import contextlib
import json
import select
import signal
import socket
import time
from pathlib import Path

import nbd
import pytest

from support.agent_process import get_agent_states, read_command_line, run_agent
from support.block_io import open_export
from support.nbd_requests import flush_into_partition, make_block, read_block
from support.polling import TIMEOUT_SECONDS, wait_until


def test_forced_attach_waits_for_an_owner_through_a_disk_stall(small_cluster):
    cluster = small_cluster
    with open_export(cluster.attach_new_volume("data", "1M")["uri"]) as handle:
        cluster.pause_processes(cluster.server_names)
        handle.pwrite(make_block("flushed"), 0, nbd.CMD_FLAG_FUA)
        attach = cluster.start_command("volume", "attach", "data", "--agent", "agent1", "--force")
        time.sleep(3)
        assert not cluster.run_command("volume", "list", "--agent", "agent1")
        cluster.inject_faults("resume", cluster.server_names)
        assert read_block(attach.wait_for_result()["uri"]) == "flushed"


def test_api_replaces_an_attachment_on_the_same_agent(small_cluster, api):
    token = api.create_tenant("tenant")
    path = api.create_volume(token, "data") + "/attachments"
    body = {"agent": "agent0", "max_connections": 2}
    old = api.call_operation(token, "POST", path, body)
    with open_export(old["uri"]) as handle:
        handle.pwrite(make_block("old"), 0)
        body["replaces"] = old["attachment_id"]
        new = api.call_operation(token, "POST", path, body)
        assert new["attachment_id"] != old["attachment_id"]
        with pytest.raises(nbd.Error):
            handle.pwrite(make_block("stale"), 0)
    assert read_block(new["uri"]) == "old"
    assert api.call_operation(token, "POST", path, body)["attachment_id"] == new["attachment_id"]


@pytest.mark.parametrize("is_starting", [False, True])
def test_evacuation_leaves_the_buffers_of_a_running_host(small_cluster, is_starting):
    cluster = small_cluster
    uri = cluster.attach_new_volume("data", "1M")["uri"]
    command = read_command_line(cluster, "agent0")
    with open_export(uri) as handle:
        write_count = flush_into_partition(cluster, "agent0", handle, "flushed")
        cluster.inject_fault("kill", "agent0")
    with contextlib.ExitStack() as stack:
        if is_starting:
            silent_etcd = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            endpoint = f"http://127.0.0.1:{silent_etcd.getsockname()[1]}"
            stack.enter_context(run_agent(cluster, [*command, "--etcd", endpoint]))
            wait_until(lambda: get_agent_states(cluster)["agent0"] == "up", "agent0 answers")
        assert "--force" in cluster.run_refused_command("agent", "evacuate", "agent0", "--yes")
    cluster.inject_fault("restart", "agent0")
    cluster.run_command("volume", "sync", "data")
    assert int(read_block(uri).split()[1]) >= write_count


def test_repeated_evacuation_ends_its_own_attachment(small_cluster):
    cluster = small_cluster
    cluster.attach_new_volume("data", "1M")
    cluster.inject_fault("power-loss", "agent0")
    cluster.pause_processes(cluster.server_names)  # Keeps the recovery from completing.
    evacuation = cluster.start_command("agent", "evacuate", "agent0", "--yes")
    wait_until(lambda: cluster.run_command("volume", "list", "--agent", "agent1"), "agent1 owns it")
    evacuation.kill()
    evacuation.wait_for_output()
    cluster.inject_fault("kill", "agent1")
    cluster.inject_faults("resume", cluster.server_names)
    cluster.inject_fault("restart", "agent1")
    [volume] = cluster.run_command("agent", "evacuate", "agent0", "--yes")["volumes"]
    assert volume["state"] == "detached"
    cluster.run_command("volume", "attach", "data", "--agent", "agent1")


def test_evacuation_refuses_an_agent_that_returns_during_the_probes(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=3)
    attachment = cluster.attach_new_volume("data", "1M")
    cluster.inject_fault("pause", "agent2")  # The command waits for its answer.
    cluster.inject_fault("kill", "agent0")
    evacuation = cluster.start_command("agent", "evacuate", "agent0", "--yes")
    time.sleep(0.5)
    cluster.inject_fault("restart", "agent0")
    exit_status, _, stderr = evacuation.wait_for_output()
    assert exit_status == 1 and "--force" in stderr
    assert cluster.run_command("volume", "sync", "data")["attachment_id"] == (
        attachment["attachment_id"]
    )


@contextlib.contextmanager
def listen_in_place_of_agent(cluster):
    """Kills agent0, and yields listeners on its addresses."""
    [path] = Path(cluster.read_config()["agent"]["socket_directory"]).glob("agent-*.json")
    addresses = json.loads(path.read_text())["shard_addresses"]
    cluster.inject_fault("kill", "agent0")
    with contextlib.ExitStack() as stack:
        yield [
            stack.enter_context(socket.create_server((host, int(port))))
            for host, port in (address.split(":") for address in addresses)
        ]


@contextlib.contextmanager
def pause_unanswered_detach(cluster, *options):
    """Kills agent0, and yields a `volume detach data` that is paused in its request to it."""
    with listen_in_place_of_agent(cluster) as listeners:
        detach = cluster.start_command("volume", "detach", "data", *options)
        assert select.select(listeners, [], [], TIMEOUT_SECONDS)[0]
        detach.send_signal(signal.SIGSTOP)
    try:
        yield detach
    finally:
        detach.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("names_attachment", [False, True])
@pytest.mark.parametrize("is_saved", [False, True])
def test_detach_of_an_attachment_that_ends_meanwhile(small_cluster, is_saved, names_attachment):
    cluster = small_cluster
    attachment_id = cluster.attach_new_volume("data", "1M")["attachment_id"]
    options = ["--attachment", attachment_id] if names_attachment else []
    cluster.inject_fault("kill", "controller0")  # It connects to agents too.
    with pause_unanswered_detach(cluster, *options) as detach:
        if is_saved:
            cluster.inject_fault("restart", "agent0")
            cluster.run_command("volume", "sync", "data")
            cluster.detach_volume("data")
        uri = cluster.run_command("volume", "attach", "data", "--agent", "agent1", "--force")["uri"]
        with open_export(uri) as handle:
            handle.pwrite(make_block("successor"), 0)
        if not names_attachment:
            cluster.detach_volume("data")
    exit_status, _, stderr = detach.wait_for_output()
    assert (exit_status, "may be lost" in stderr) == ((0, False) if is_saved else (1, True))


@pytest.mark.parametrize("owner_state", ["running", "stopped", "lost"])
def test_detach_reports_how_an_earlier_attachment_has_ended(small_cluster, api, owner_state):
    cluster = small_cluster
    token = api.create_tenant("tenant")
    path = api.create_volume(token, "data") + "/attachments"
    attachment_id = api.call_operation(token, "POST", path, {"agent": "agent0"})["attachment_id"]
    if owner_state == "stopped":
        cluster.terminate_process("agent0")
    elif owner_state == "lost":
        cluster.inject_fault("power-loss", "agent0")
    uri = cluster.run_command("volume", "attach", "data", "--agent", "agent1", "--force")["uri"]
    with open_export(uri) as handle:
        handle.pwrite(make_block("successor"), 0)
    for _ in range(2):  # With and without a current attachment.
        reports = [
            cluster.run_command("volume", "detach", "data", "--attachment", attachment_id),
            api.call_operation(token, "DELETE", f"{path}/{attachment_id}"),
        ]
        assert [report["was_lost"] for report in reports] == [owner_state == "lost"] * 2
        cluster.run_command("volume", "detach", "data", "--force")


def test_unanswered_detach_of_an_attachment_without_writes_succeeds(small_cluster):
    cluster = small_cluster
    attachment_id = cluster.attach_new_volume("data", "1M")["attachment_id"]
    cluster.inject_fault("kill", "controller0")  # It connects to agents too.
    with pause_unanswered_detach(cluster, "--attachment", attachment_id) as detach:
        cluster.inject_fault("restart", "agent0")
        cluster.run_command("volume", "sync", "data")
        cluster.terminate_process("agent0")
        cluster.run_command("volume", "attach", "data", "--agent", "agent1", "--force")
    assert detach.wait_for_result()["was_lost"] is False


def test_api_detach_fails_if_its_attachment_is_fenced_and_a_setting_changes(
    small_cluster, api, thread_pool
):
    cluster = small_cluster
    token = api.create_tenant("tenant")
    path = api.create_volume(token, "data") + "/attachments"
    attachment_id = api.call_operation(token, "POST", path, {"agent": "agent0"})["attachment_id"]
    cluster.inject_fault("kill", "controller0")  # It connects to agents too.
    with listen_in_place_of_agent(cluster) as listeners:
        detach = thread_pool.submit(api.send_request, token, "DELETE", f"{path}/{attachment_id}")
        assert select.select(listeners, [], [], TIMEOUT_SECONDS)[0]
        api.send_signal(signal.SIGSTOP)
    cluster.run_command("volume", "attach", "data", "--agent", "agent1", "--force")
    cluster.run_command("volume", "set", "data", "--iops-limit", 1000)
    api.send_signal(signal.SIGCONT)
    status, document = detach.result()
    assert (status, "may be lost" in str(document)) == (409, True)
