"""No tenant takes more than its share of the space, of etcd or of the API."""

import contextlib
import socket
import time
from concurrent.futures import FIRST_COMPLETED, wait

import pytest

from integration.test_projects import create_project
from support.api_server import write_volume
from support.block_io import open_export, write_pattern
from support.command_line import CommandLine
from support.etcd_gate import READ_PATH
from support.known_bugs import check_promise
from support.polling import TIMEOUT_SECONDS, wait_until
from support.units import GIB, KIB, MIB

IMAGE_BYTES = 8 * MIB


def get_charged_bytes(cluster):
    return cluster.run_command("project", "status", "acme")["charged_bytes"]


def get_used_bytes(cluster):
    return cluster.run_command("project", "status", "acme")["used_bytes"]


def create_image(cluster):
    cluster.run_command("volume", "create", "image", "--size", IMAGE_BYTES)
    write_volume(cluster, "image", 1, IMAGE_BYTES)
    cluster.run_command("snapshot", "create", "image@base")


def test_concurrent_clones_do_not_exceed_the_quota(api):
    cluster = api.cluster
    create_image(cluster)
    api.create_tenant("acme", IMAGE_BYTES * 5 // 2)
    commands = [
        cluster.start_command("volume", "clone", "image@base", f"copy{index}", "--project", "acme")
        for index in range(8)
    ]
    assert [command.wait_for_output()[0] for command in commands].count(0) == 2
    assert get_charged_bytes(cluster) == 2 * IMAGE_BYTES


@pytest.mark.parametrize("is_equal_clone", [False, True])
def test_clone_that_races_with_a_deletion_keeps_the_quota(small_cluster, etcd_gate, is_equal_clone):
    cluster = small_cluster
    create_image(cluster)
    create_project(cluster, "acme", 2 * IMAGE_BYTES)
    clone_arguments = ["volume", "clone", "image@base", "copy", "--project", "acme"]
    if is_equal_clone:
        cluster.run_command(*clone_arguments)
    else:
        cluster.run_command("volume", "create", "copy", "--size", IMAGE_BYTES, "--project", "acme")
    cluster.run_command("project", "set", "acme", "--quota", IMAGE_BYTES // 2)
    with etcd_gate.hold_next(READ_PATH, holds_response=True, key="volumes/copy") as hold:
        clone = CommandLine(etcd_gate.config_path).start_command(*clone_arguments)
        hold.wait_until_reached()
        cluster.run_command("volume", "delete", "copy", "--yes")
    check_promise(clone.wait_for_output()[0] == 1, "the clone was created beyond the quota")
    assert get_charged_bytes(cluster) == 0


def test_used_bytes_follow_a_volume_whose_host_has_failed(api):
    cluster = api.cluster
    api.create_tenant("acme", GIB)
    cluster.run_command("volume", "create", "old", "--size", "1G", "--project", "acme")
    old_uri = cluster.run_command("volume", "attach", "old", "--agent", "agent1")["uri"]
    with open_export(old_uri) as handle:
        write_pattern(handle, 1, 8 * MIB)
    cluster.run_command("snapshot", "create", "old@kept")
    cluster.inject_fault("power-loss", "agent1")
    cluster.inject_fault("restart", "agent1")
    wait_until(lambda: cluster.get_volume_status("old")["state"] == "lost", "it is lost")
    cluster.run_command("volume", "detach", "old")
    wait_until(lambda: get_used_bytes(cluster) >= 16 * MIB, "the volume is measured", 60)
    cluster.run_command("snapshot", "delete", "old@kept", "--yes")
    wait_until(lambda: get_used_bytes(cluster) == 8 * MIB, "the snapshot is freed", 60)
    assert get_charged_bytes(cluster) == GIB


def create_volume_with_snapshot(api, write_count=1):
    """Returns the URI of the attached volume, whose extents are mostly empty."""
    api.create_tenant("acme", GIB)
    uri = api.cluster.attach_new_volume("data", IMAGE_BYTES, "--project", "acme")["uri"]
    with open_export(uri) as handle:
        for seed in range(write_count):
            write_pattern(handle, seed, MIB)
            api.cluster.run_command("volume", "sync", "data")
    api.cluster.run_command("snapshot", "create", "data@kept")
    return uri


@pytest.mark.parametrize("earlier_count", [0, 1], ids=["first", "later"])
def test_overwrites_do_not_raise_the_charge(api, earlier_count):
    with open_export(create_volume_with_snapshot(api)) as handle:
        charges = [get_charged_bytes(api.cluster)]
        for seed in range(5):
            write_pattern(handle, seed, MIB)
            api.cluster.run_command("volume", "sync", "data")
            charges.append(get_charged_bytes(api.cluster))
    check_promise(charges[-1] < charges[earlier_count] + MIB // 2, f"{charges=}")


@pytest.mark.parametrize("write_count", [1, pytest.param(6, id="garbage")])
def test_deletion_of_a_cloned_snapshot_does_not_raise_the_charge(api, write_count):
    cluster = api.cluster
    create_volume_with_snapshot(api, write_count)
    cluster.detach_volume("data")
    cluster.run_command("volume", "clone", "data@kept", "copy")
    initial_bytes = get_charged_bytes(cluster)
    cluster.run_command("snapshot", "delete", "data@kept", "--yes")
    for _ in range(25):
        time.sleep(0.2)
        charged_bytes = get_charged_bytes(cluster)
        check_promise(charged_bytes < initial_bytes + MIB, f"{initial_bytes=} {charged_bytes=}")


def test_snapshots_of_a_small_tenant_do_not_keep_the_disks_full(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, disk_size="512M", agent_count=1)
    create_project(cluster, "acme", 64 * MIB)
    cluster.run_command("volume", "create", "data", "--size", "64M", "--project", "acme")

    def write_with_timeout(handle, size):
        cookie = handle.aio_pwrite(b"x" * size, 0)
        wait_until(lambda: handle.poll(50) >= 0 and handle.aio_command_completed(cookie),
                   "a write completes in a cluster without data", interval_seconds=0)

    with open_export(cluster.attach_new_volume("neighbour", "64M")["uri"]) as neighbour:
        for index in range(60):
            with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
                write_with_timeout(handle, 4 * KIB)
            cluster.run_command("volume", "detach", "data", "--force")
            if cluster.start_command("snapshot", "create", f"data@{index}").wait_for_output()[0]:
                break
        write_with_timeout(neighbour, 32 * MIB)


def test_quota_limits_the_volumes_and_labels_of_a_project(api):
    token = api.create_tenant("acme", 64 * MIB)
    paths = [api.create_volume(token, f"volume{index}") for index in range(32)]
    status, error = api.send_request(token, "POST", "/volumes", {"name": "a", "size_bytes": MIB})
    assert (status, error.get("code")) == (403, "quota_exceeded")
    assert api.create_volume(token, "volume0") == paths[0]
    change = {"labels": {f"key{index}": "x" * 255 for index in range(16)}}
    statuses = [api.send_request(token, "PATCH", path, change)[0] for path in paths[:8]]
    assert statuses == [200] * 7 + [403]
    api.call_operation(token, "PATCH", paths[0], {"labels": {"key0": None}})
    api.cluster.run_command("project", "set", "acme", "--quota", GIB)
    api.create_volume(token, "a")


def test_changes_of_a_project_are_paced_after_a_burst(api, thread_pool):
    token = api.create_tenant("acme")
    path = api.create_volume(token, "data")
    start_time = time.monotonic()
    burst_count, changes_per_second = 1000, 10

    def send_changes(count):
        connection = api.open_connection()
        for _ in range(count):
            connection.request("PUT", f"/v1{path}/size", f'{{"size_bytes": {MIB}}}',
                               {"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            assert (response.status, bool(response.read())) == (200, True)

    list(thread_pool.map(send_changes, [(burst_count + 8 * changes_per_second) // 8] * 8))
    assert time.monotonic() - start_time >= 7.5


def test_waiting_requests_of_one_token_do_not_shut_out_another(api, thread_pool):
    tenant, neighbour = api.create_tenant("acme"), api.create_tenant("neighbour")
    request = ("POST", f"{api.create_volume(tenant, 'data')}/attachments", {"agent": "agent1"})
    api.cluster.inject_fault("pause", "agent1")
    pending = [thread_pool.submit(api.send_request, tenant, *request) for _ in range(140)]
    wait(pending, TIMEOUT_SECONDS, FIRST_COMPLETED)
    assert api.send_request(neighbour, "GET", "/volumes")[0] == 200
    api.cluster.inject_fault("resume", "agent1")
    assert {future.result()[0] for future in pending} <= {200, 429, 503}


def test_idle_connections_do_not_shut_out_a_client(api):
    established = api.open_connection()

    def send_on_established_connection():
        established.request(
            "GET", "/v1/volumes", headers={"Authorization": f"Bearer {api.administrator}"})
        assert established.getresponse().read().strip() == b"[]"

    send_on_established_connection()
    with contextlib.ExitStack() as stack:
        for _ in range(600):
            stack.enter_context(socket.create_connection(("127.0.0.1", api.port)))
        assert api.send_request(api.administrator, "GET", "/volumes")[0] == 200
        send_on_established_connection()


def test_invalid_token_file_does_not_prevent_a_revocation(api, tmp_path):
    token = api.create_token("leaked")
    (tmp_path / "tokens/empty.json").touch()
    api.cluster.run_command("token", "revoke", "leaked")
    assert api.send_request(token, "GET", "/volumes")[0] == 401


def test_label_has_no_c1_control_character(api):
    request = (api.administrator, "PATCH", api.create_volume(api.administrator, "data", 4 * KIB))
    assert api.send_request(*request, {"labels": {"note": "\x9b0m"}})[0] == 400
    api.call_operation(*request, {"labels": {"note": "\xa0\u20ac\u0100"}})


def test_volume_keeps_its_charge_while_its_agent_is_down(small_cluster):
    cluster = small_cluster
    create_image(cluster)
    cluster.run_command("project", "create", "acme", "--quota", GIB)
    cluster.run_command("volume", "create", "data", "--size", "1G", "--project", "acme")
    uri = cluster.run_command("volume", "attach", "data", "--agent", "agent1")["uri"]
    with open_export(uri) as handle:
        write_pattern(handle, 1, 2 * IMAGE_BYTES)
    cluster.inject_fault("kill", "agent1")
    assert get_charged_bytes(cluster) == GIB
    assert "quota" in cluster.run_refused_command(
        "volume", "clone", "image@base", "copy", "--project", "acme")


def test_snapshot_bytes_are_not_reported_as_live_while_the_agent_is_down(small_cluster):
    cluster = small_cluster
    cluster.run_command("project", "create", "acme")
    uri = cluster.attach_new_volume("data", "1G", "--project", "acme")["uri"]
    with open_export(uri) as handle:
        write_pattern(handle, 1, IMAGE_BYTES)
    cluster.run_command("snapshot", "create", "data@first")

    def get_sampled_status():
        time.sleep(1)
        cluster.inject_fault("pause", "agent0")
        status = cluster.run_command("project", "status", "acme")
        cluster.inject_fault("resume", "agent0")
        return status["used_bytes"] >= 2 * IMAGE_BYTES and status

    assert wait_until(get_sampled_status, "the snapshot is sampled")["live_bytes"] == IMAGE_BYTES
