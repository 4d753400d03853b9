"""No tenant takes more than its share of the space, of etcd or of the API."""

import contextlib
import socket
import time
from concurrent.futures import FIRST_COMPLETED, wait

import nbd
import pytest

from integration.test_projects import create_project
from support.api_server import write_volume
from support.block_io import open_export, write_pattern
from support.command_line import CommandLine
from support.etcd_gate import READ_PATH
from support.known_bugs import check_promise, mark_known_bug
from support.polling import TIMEOUT_SECONDS, wait_until
from support.units import GIB, KIB, MIB

IMAGE_BYTES = 8 * MIB


def get_charged_bytes(cluster):
    return cluster.run_command("project", "status", "acme")["charged_bytes"]


def create_image(cluster):
    cluster.run_command("volume", "create", "image", "--size", IMAGE_BYTES)
    write_volume(cluster, "image", 1, IMAGE_BYTES)
    cluster.run_command("snapshot", "create", "image@base")


def write_until_waiting(cluster, name, handle, offset, size):
    """Returns the bytes that were written before the quota made a write wait for four seconds."""
    for position in range(0, size, MIB):
        cookie = handle.aio_pwrite(b"x" * MIB, offset + position)
        deadline = time.monotonic() + 4
        while not handle.aio_command_completed(cookie):
            handle.poll(100)
            if time.monotonic() > deadline and (
                cluster.get_volume_status(name)["backpressure_reason"] == "project_quota"
            ):
                return position
    return size


def test_new_attachment_does_not_grow_beyond_the_quota(api):
    cluster = api.cluster
    api.create_tenant("acme", 4 * MIB)
    cluster.run_command("volume", "create", "data", "--size", "1G", "--project", "acme")
    write_volume(cluster, "data", 1, 4 * MIB)
    # Without the controller, no limit can arrive before the write.
    cluster.inject_fault("kill", "controller0")
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        write_pattern(handle, 2, 4 * MIB)
        assert write_until_waiting(cluster, "data", handle, 4 * MIB, 4 * MIB) == 0
    cluster.run_command("volume", "detach", "data", "--force")
    cluster.run_command("project", "set", "acme", "--quota", "16M")
    write_volume(cluster, "data", 3, 8 * MIB)


def test_agent_restart_without_a_controller_keeps_the_quota(api):
    cluster = api.cluster
    api.create_tenant("acme", 8 * MIB)
    for name in ("full", "empty"):
        cluster.run_command("volume", "create", name, "--size", "1G", "--project", "acme")
    with open_export(cluster.run_command("volume", "attach", "full")["uri"]) as handle:
        write_pattern(handle, 1, 8 * MIB)
    attachment = cluster.run_command("volume", "attach", "empty")
    cluster.inject_fault("kill", "controller0")
    cluster.inject_fault("restart", attachment["agent"])
    for name in ("full", "empty"):
        wait_until(lambda name=name: cluster.start_command(
            "volume", "sync", name).wait_for_output()[0] == 0, f"volume {name} is served")
    with open_export(attachment["uri"]) as handle:
        assert write_until_waiting(cluster, "empty", handle, 0, 2 * MIB) == 0


def test_attach_without_a_controller_lowers_the_shares_of_other_volumes(api):
    cluster = api.cluster
    api.create_tenant("acme", 17 * MIB)
    for name in ("first", "second"):
        cluster.run_command("volume", "create", name, "--size", "1G", "--project", "acme")
    with open_export(cluster.run_command("volume", "attach", "first")["uri"]) as first:
        write_pattern(first, 1, MIB)
        cluster.inject_fault("kill", "controller0")
        with open_export(cluster.run_command("volume", "attach", "second")["uri"]) as second:
            write_pattern(second, 2, 7 * MIB)
            assert 7 * MIB <= write_until_waiting(cluster, "first", first, MIB, 16 * MIB) <= 9 * MIB


@mark_known_bug("N160", is_deterministic=False)
def test_attach_without_a_controller_counts_the_volume_of_a_silent_agent(api):
    cluster = api.cluster
    api.create_tenant("acme", 8 * MIB)
    for name in ("full", "empty"):
        cluster.run_command("volume", "create", name, "--size", "1G", "--project", "acme")
    uri = cluster.run_command("volume", "attach", "full", "--agent", "agent1")["uri"]
    with open_export(uri) as handle:
        write_pattern(handle, 1, 8 * MIB)
    cluster.run_command("volume", "sync", "full")
    cluster.inject_faults("kill", ["controller0", "agent1"])
    uri = cluster.run_command("volume", "attach", "empty", "--agent", "agent0")["uri"]
    with open_export(uri) as handle:
        cookie = handle.aio_pwrite(b"x" * 2 * MIB, 0)
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            handle.poll(100)
            check_promise(not handle.aio_command_completed(cookie), "the project exceeds its quota")


def test_volumes_share_what_is_left_of_the_quota(api):
    cluster = api.cluster
    api.create_tenant("acme", 12 * MIB)
    names = ["first", "second", "third"]
    with contextlib.ExitStack() as stack:
        handles = {}
        for name in names:
            cluster.run_command("volume", "create", name, "--size", "1G", "--project", "acme")
            uri = cluster.run_command("volume", "attach", name)["uri"]
            handles[name] = stack.enter_context(open_export(uri))
        for handle in handles.values():
            write_pattern(handle, 1, MIB)
        cookies = {
            name: [handle.aio_pwrite(b"x" * MIB, index * MIB) for index in range(1, 10)]
            for name, handle in handles.items()
        }

        def count_written_mib():
            for name, handle in handles.items():
                while handle.poll(20):
                    pass
                cookies[name] = [c for c in cookies[name] if not handle.aio_command_completed(c)]
            return 30 - sum(map(len, cookies.values()))

        wait_until(lambda: count_written_mib() >= 11, "the project has nearly reached its quota")
        deadline = time.monotonic() + 3
        wait_until(lambda: count_written_mib() and time.monotonic() > deadline, "rounds have run")
        assert count_written_mib() < 21


def test_small_writes_do_not_wait_for_a_turn_far_below_the_quota(api):
    cluster = api.cluster
    api.create_tenant("acme", 32 * MIB)
    with contextlib.ExitStack() as stack:
        handles = [
            stack.enter_context(open_export(
                cluster.attach_new_volume(f"volume{index}", "8M", "--project", "acme")["uri"]))
            for index in range(3)
        ]
        for index in range(15):
            for handle in handles:
                handle.pwrite(b"x" * 4 * KIB, index * 4 * KIB)
            time.sleep(0.2)
        # Each volume keeps a share, so it needs no further round.
        cluster.inject_fault("kill", "controller0")
        for index, handle in enumerate(handles):
            assert write_until_waiting(cluster, f"volume{index}", handle, MIB, MIB) == MIB


def test_concurrent_clones_do_not_exceed_the_quota(api):
    cluster = api.cluster
    create_image(cluster)
    api.create_tenant("acme", IMAGE_BYTES * 5 // 2)
    commands = [
        cluster.start_command("volume", "clone", "image@base", f"copy{index}", "--project", "acme")
        for index in range(8)
    ]
    assert 1 <= [command.wait_for_output()[0] for command in commands].count(0) <= 2
    assert get_charged_bytes(cluster) <= 2 * IMAGE_BYTES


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


@pytest.mark.parametrize("is_attached", [False, True])
def test_snapshot_that_races_with_a_deletion_keeps_the_quota(small_cluster, etcd_gate, is_attached):
    cluster = small_cluster
    create_image(cluster)
    create_project(cluster, "acme", IMAGE_BYTES)
    cluster.run_command("volume", "set", "image", "--project", "acme")
    if is_attached:
        cluster.run_command("volume", "attach", "image")
    with etcd_gate.hold_next(READ_PATH, holds_response=True, key="controller/leader") as hold:
        creation = CommandLine(etcd_gate.config_path).start_command(
            "snapshot", "create", "image@base")
        hold.wait_until_reached()
        cluster.run_command("snapshot", "delete", "image@base", "--yes")
    assert creation.wait_for_output()[0] == 1
    assert cluster.run_command("snapshot", "list", "image") == []


def test_rollback_and_flatten_need_room_in_the_quota(api):
    cluster = api.cluster
    create_image(cluster)
    api.create_tenant("acme", 2 * IMAGE_BYTES)
    cluster.run_command("volume", "clone", "image@base", "copy", "--project", "acme")
    cluster.run_command("snapshot", "create", "copy@full")
    with open_export(cluster.run_command("volume", "attach", "copy")["uri"]) as handle:
        handle.trim(IMAGE_BYTES, 0)
    cluster.detach_volume("copy")
    commands = (["snapshot", "rollback", "copy@full", "--yes"], ["volume", "flatten", "copy"])
    cluster.run_command("project", "set", "acme", "--quota", IMAGE_BYTES // 2)
    for command in commands:
        assert "quota" in cluster.run_refused_command(*command)
    cluster.run_command("project", "set", "acme", "--quota", 4 * IMAGE_BYTES)
    for command in commands:
        cluster.run_command(*command)


def test_charge_follows_a_volume_whose_host_has_failed(api):
    cluster = api.cluster
    api.create_tenant("acme", 24 * MIB)
    for name in ("old", "new"):
        cluster.run_command("volume", "create", name, "--size", "1G", "--project", "acme")
    uri = cluster.run_command("volume", "attach", "new")["uri"]
    old_uri = cluster.run_command("volume", "attach", "old", "--agent", "agent1")["uri"]
    with open_export(old_uri) as handle:
        write_pattern(handle, 1, 8 * MIB)
    cluster.run_command("snapshot", "create", "old@kept")
    with open_export(uri) as handle:
        # This needs a limit, so the controller has then sampled both volumes.
        write_pattern(handle, 2, MIB)
        time.sleep(2)
        cluster.inject_fault("power-loss", "agent1")
        cluster.inject_fault("restart", "agent1")
        wait_until(lambda: cluster.get_volume_status("old")["state"] == "lost", "it is lost")
        cluster.run_command("volume", "detach", "old")
        wait_until(lambda: get_charged_bytes(cluster) >= 17 * MIB, "the volume is charged", 60)
        cluster.run_command("snapshot", "delete", "old@kept", "--yes")
        cookie = handle.aio_pwrite(b"x" * 12 * MIB, MIB)
        wait_until(lambda: handle.poll(50) >= 0 and handle.aio_command_completed(cookie),
                   "a write below the quota completes", 60)


def test_trim_releases_the_waiting_write_before_it(api):
    cluster = api.cluster
    api.create_tenant("acme", 4 * MIB)
    cluster.run_command("volume", "create", "data", "--size", "1G", "--project", "acme")
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        write_pattern(handle, 1, 4 * MIB)
        write_cookie = handle.aio_pwrite(b"x" * 2 * MIB, 4 * MIB)
        # Together these free one MiB, which is too little.
        for offset in (0, 0, 0, 100 * MIB):
            handle.aio_trim(MIB, offset)
        assert write_until_waiting(cluster, "data", handle, 2 * MIB, MIB) == 0
        assert not handle.aio_command_completed(write_cookie)
        handle.aio_trim(3 * MIB, MIB)
        wait_until(lambda: handle.poll(50) >= 0 and handle.aio_in_flight() == 0,
                   "all requests complete", 60)
        assert handle.pread(6 * MIB, 0) == bytes(4 * MIB) + b"x" * 2 * MIB


def test_cancelled_trims_do_not_release_writes_repeatedly(api):
    cluster = api.cluster
    api.create_tenant("acme", 16 * MIB)
    cluster.run_command("volume", "create", "data", "--size", "1G", "--project", "acme")
    write_volume(cluster, "data", 1, 15 * MIB)
    cluster.inject_faults("slow", cluster.disk_names, "--delay-ms", 20)
    for end_offset in range(15 * MIB, 39 * MIB, 4 * MIB):
        handle = nbd.NBD()
        handle.connect_uri(cluster.run_command("volume", "attach", "data")["uri"])
        # The second write waits until the first is saved, and the trim with it.
        cookie = handle.aio_pwrite(b"x" * 4 * MIB, end_offset)
        handle.aio_pwrite(b"x" * 8 * MIB, end_offset + 4 * MIB)
        handle.aio_trim(end_offset, 0)
        deadline = time.monotonic() + 1.5
        while time.monotonic() < deadline and not handle.aio_command_completed(cookie):
            handle.poll(10)
        del handle
        cluster.run_command("volume", "detach", "data", "--force")
    assert get_charged_bytes(cluster) <= 32 * MIB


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


@pytest.mark.parametrize("earlier_count", [
    pytest.param(0, id="first", marks=mark_known_bug("N79", is_deterministic=False)),
    pytest.param(1, id="later"),
])
def test_overwrites_do_not_raise_the_charge(api, earlier_count):
    with open_export(create_volume_with_snapshot(api)) as handle:
        charges = [get_charged_bytes(api.cluster)]
        for seed in range(5):
            write_pattern(handle, seed, MIB)
            api.cluster.run_command("volume", "sync", "data")
            charges.append(get_charged_bytes(api.cluster))
    check_promise(charges[-1] < charges[earlier_count] + MIB // 2, f"{charges=}")


@pytest.mark.parametrize("write_count", [
    1, pytest.param(6, id="garbage", marks=mark_known_bug("N79", is_deterministic=False)),
])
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
    create_project(cluster, "acme", 16 * MIB)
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
    token = api.create_tenant("acme", MIB)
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


def test_flatten_needs_room_for_what_a_later_snapshot_inherits(small_cluster):
    cluster = small_cluster
    create_image(cluster)
    cluster.run_command("project", "create", "acme")
    cluster.run_command("volume", "clone", "image@base", "copy", "--project", "acme")
    cluster.run_command("snapshot", "create", "copy@oldest")
    with open_export(cluster.run_command("volume", "attach", "copy")["uri"]) as handle:
        handle.trim(IMAGE_BYTES, 0)
    cluster.detach_volume("copy")
    cluster.run_command("snapshot", "create", "copy@empty")
    cluster.run_command("snapshot", "rollback", "copy@oldest", "--yes")
    cluster.run_command("snapshot", "create", "copy@full")
    cluster.run_command("snapshot", "delete", "copy@oldest", "--yes")
    cluster.run_command("project", "set", "acme", "--quota", IMAGE_BYTES * 3 // 2)
    assert "quota" in cluster.run_refused_command("volume", "flatten", "copy")
    cluster.run_command("project", "set", "acme", "--quota", 2 * IMAGE_BYTES + MIB)
    cluster.run_command("volume", "flatten", "copy")


def test_volume_keeps_its_charge_while_its_agent_is_down(small_cluster):
    cluster = small_cluster
    create_image(cluster)
    cluster.run_command("project", "create", "acme", "--quota", 2 * IMAGE_BYTES)
    cluster.run_command("volume", "create", "data", "--size", "1G", "--project", "acme")
    uri = cluster.run_command("volume", "attach", "data", "--agent", "agent1")["uri"]
    with open_export(uri) as handle:
        write_pattern(handle, 1, 2 * IMAGE_BYTES)
        cluster.run_command("volume", "sync", "data")
        # Each write needs a new limit, and the second follows a sample of the earlier writes.
        for offset in (2 * IMAGE_BYTES, 2 * IMAGE_BYTES + MIB):
            cluster.run_command("project", "set", "acme", "--quota", offset + MIB)
            handle.pwrite(b"x" * MIB, offset)
    cluster.inject_fault("kill", "agent1")
    assert get_charged_bytes(cluster) >= 2 * IMAGE_BYTES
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
        return status["charged_bytes"] >= 2 * IMAGE_BYTES and status

    assert wait_until(get_sampled_status, "the snapshot is sampled")["live_bytes"] == IMAGE_BYTES
