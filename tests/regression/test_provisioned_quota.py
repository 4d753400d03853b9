"""A quota limits the sum of a project's volume sizes exactly, and never stops a write."""

import pytest

from integration.test_metadata_recovery import replace_etcd
from integration.test_monitoring import find_free_address, run_exporter, wait_for_metrics
from integration.test_projects import create_project
from regression.test_tenant_limits import IMAGE_BYTES, create_image, get_charged_bytes
from support.api_server import verify_volume, write_volume
from support.block_io import open_export
from support.command_line import CommandLine
from support.etcd_gate import WRITE_PATH
from support.polling import wait_until
from support.units import KIB, MIB
from support.vhost_user import BlockRequest, open_device


def create_in_project(cluster, name, size_bytes):
    cluster.run_command("volume", "create", name, "--size", size_bytes, "--project", "acme")


def list_sizes(cluster):
    volumes = cluster.run_command("volume", "list", "--project", "acme")
    return {volume["name"]: volume["size_bytes"] for volume in volumes}


def write_with_timeout(uri, size_bytes):
    with open_export(uri) as handle:
        cookie = handle.aio_pwrite(b"x" * size_bytes, 0)
        wait_until(lambda: handle.poll(50) >= 0 and handle.aio_command_completed(cookie),
                   "the write completes", 30)


def test_each_kind_of_growth_needs_exactly_its_size(small_cluster, tmp_path):
    cluster = small_cluster
    create_image(cluster)
    create_project(cluster, "acme", IMAGE_BYTES)
    create_in_project(cluster, "data", IMAGE_BYTES)
    with open(tmp_path / "raw", "wb") as image:
        image.truncate(3 * IMAGE_BYTES)
    for index, command in enumerate((
        ["salvage", "data", "salvaged"],
        ["create", "new", "--size", IMAGE_BYTES, "--project", "acme"],
        ["clone", "image@base", "copy", "--project", "acme"],
        ["resize", "data", "--size", 2 * IMAGE_BYTES],
        ["import", tmp_path / "raw", "data", "--replace", "--yes"],
        ["set", "image", "--project", "acme"],
    )):
        required_bytes = (index + 2) * IMAGE_BYTES
        sizes = list_sizes(cluster)
        cluster.run_command("project", "set", "acme", "--quota", required_bytes - 512)
        assert "raise the quota" in cluster.run_refused_command("volume", *command)
        assert list_sizes(cluster) == sizes
        assert cluster.run_command("snapshot", "list", "data") == [] or command[0] == "set"
        cluster.run_command("project", "set", "acme", "--quota", required_bytes)
        cluster.run_command("volume", *command)
        assert get_charged_bytes(cluster) == required_bytes


def test_concurrent_growth_fills_the_quota_exactly(small_cluster):
    cluster = small_cluster
    create_image(cluster)
    create_project(cluster, "acme", 8 * IMAGE_BYTES)
    commands = []
    for index in range(3):
        create_in_project(cluster, f"grown{index}", IMAGE_BYTES)
        cluster.run_command("volume", "create", f"moved{index}", "--size", IMAGE_BYTES)
        commands += [
            ["create", f"new{index}", "--size", IMAGE_BYTES, "--project", "acme"],
            ["clone", "image@base", f"copy{index}", "--project", "acme"],
            ["resize", f"grown{index}", "--size", 2 * IMAGE_BYTES],
            ["set", f"moved{index}", "--project", "acme"],
        ]
    running = [cluster.start_command("volume", *command) for command in commands]
    assert [command.wait_for_output()[0] for command in running].count(0) == 5
    assert sum(list_sizes(cluster).values()) == get_charged_bytes(cluster) == 8 * IMAGE_BYTES


def test_resize_checks_again_if_another_change_precedes_its_commit(small_cluster, etcd_gate):
    cluster = small_cluster
    create_project(cluster, "acme", 2 * MIB)
    create_in_project(cluster, "data", MIB)
    with etcd_gate.hold_next(WRITE_PATH, key="volumes/data") as hold:
        resize = CommandLine(etcd_gate.config_path).start_command(
            "volume", "resize", "data", "--size", 2 * MIB)
        hold.wait_until_reached()
        create_in_project(cluster, "other", MIB)
    assert resize.wait_for_output()[0] == 1
    assert list_sizes(cluster) == {"data": MIB, "other": MIB}


def test_concurrent_creations_do_not_exceed_the_volume_count(api, thread_pool):
    token = api.create_tenant("acme", 64 * MIB)
    for index in range(30):
        api.create_volume(token, f"volume{index}")
    statuses = thread_pool.map(
        lambda name: api.send_request(token, "POST", "/volumes", {"name": name, "size_bytes": MIB}),
        [f"late{index}" for index in range(8)])
    assert sorted(status for status, _ in statuses) == [200] * 2 + [403] * 6


def test_move_is_not_stored_after_the_deletion_of_its_project(small_cluster, etcd_gate):
    cluster = small_cluster
    create_project(cluster, "acme", 0)
    cluster.run_command("volume", "create", "data", "--size", MIB)
    with etcd_gate.hold_next(WRITE_PATH, key="volumes/data") as hold:
        move = CommandLine(etcd_gate.config_path).start_command(
            "volume", "set", "data", "--project", "acme")
        hold.wait_until_reached()
        cluster.run_command("project", "delete", "acme")
        move.kill()
    # The gate forwards the transaction of the killed command.
    for _ in range(10):
        assert cluster.get_volume_status("data")["project"] is None


def test_silent_agent_and_absent_controller_change_no_limit(small_cluster):
    cluster = small_cluster
    create_project(cluster, "acme", 16 * MIB)
    for name in ("first", "second"):
        create_in_project(cluster, name, 8 * MIB)
    uri = cluster.run_command("volume", "attach", "first", "--agent", "agent1")["uri"]
    write_with_timeout(uri, 8 * MIB)
    cluster.inject_faults("kill", ["controller0", "agent1"])
    assert get_charged_bytes(cluster) == 16 * MIB
    assert "quota" in cluster.run_refused_command("volume", "resize", "second", "--size", "9M")
    uri = cluster.run_command("volume", "attach", "second", "--agent", "agent0")["uri"]
    write_with_timeout(uri, 8 * MIB)


def test_project_above_its_quota_writes_and_discards(small_cluster):
    cluster = small_cluster
    create_project(cluster, "acme", 64 * MIB)
    create_in_project(cluster, "data", 64 * MIB)
    write_volume(cluster, "data", 1, 4 * MIB)
    cluster.run_command("project", "set", "acme", "--quota", 4 * MIB)
    attachment = cluster.run_command("volume", "attach", "data", "--protocol", "vhost-user-blk")
    results = []
    with open_device(attachment["socket_path"]) as driver:
        for kind, offset, size in (("write", 4 * MIB, 4 * KIB), ("trim", 0, 5 * MIB),
                                   *(("write", index * MIB, MIB) for index in range(8, 16))):
            data = bytearray(b"x" * size) if kind == "write" else None
            driver.submit_request(BlockRequest(kind, offset, size, data, results.append))

        def are_requests_complete():
            driver.poll_queue(0.1)
            return not driver.list_open_requests()

        wait_until(are_requests_complete, "all requests complete", 30)
    assert results == [0] * 10
    cluster.run_command("volume", "sync", "data")
    status = cluster.run_command("project", "status", "acme")
    assert (status["charged_bytes"], status["used_bytes"]) == (64 * MIB, 8 * MIB)
    address = find_free_address()
    with run_exporter(cluster, address):
        for name, size_mib in (("quota", 4), ("charged", 64), ("used", 8)):
            wait_for_metrics(
                address, f'firn_project_{name}_bytes{{project="acme"}} {size_mib * MIB}')


@pytest.mark.parametrize("is_attached", [False, True])
def test_snapshots_overwrites_flattens_and_rollbacks_keep_the_charge(small_cluster, is_attached):
    cluster = small_cluster
    create_image(cluster)
    create_project(cluster, "acme", IMAGE_BYTES)
    cluster.run_command("volume", "clone", "image@base", "data", "--project", "acme")
    cluster.run_command("snapshot", "create", "data@first")
    write_volume(cluster, "data", 2, MIB)
    if is_attached:
        cluster.run_command("volume", "attach", "data")
    flatten = cluster.start_command("volume", "flatten", "data")
    for command in (["snapshot", "create", "data@second"], ["snapshot", "create", "data@third"],
                    ["volume", "clone", "data@second", "copy", "--project", ""],
                    ["snapshot", "delete", "data@second", "--yes"]):
        cluster.run_command(*command)
        assert get_charged_bytes(cluster) == IMAGE_BYTES
    flatten.wait_for_result()
    if is_attached:
        cluster.detach_volume("data")
    cluster.run_command("project", "set", "acme", "--quota", MIB)
    cluster.run_command("snapshot", "rollback", "data@first", "--yes")
    verify_volume(cluster, "data", 1, IMAGE_BYTES)
    assert get_charged_bytes(cluster) == IMAGE_BYTES


@pytest.mark.parametrize("release", [["delete", "copy", "--yes"], ["flatten", "copy"]])
def test_deleted_parent_is_charged_while_a_clone_needs_it(small_cluster, release):
    cluster = small_cluster
    create_project(cluster, "acme", IMAGE_BYTES)
    create_in_project(cluster, "parent", IMAGE_BYTES)
    write_volume(cluster, "parent", 1, MIB)
    cluster.run_command("snapshot", "create", "parent@base")
    cluster.run_command("volume", "clone", "parent@base", "copy", "--project", "")
    cluster.run_command("volume", "delete", "parent", "--yes")
    status = cluster.run_command("project", "status", "acme")
    assert (status["charged_bytes"], status["size_bytes"]) == (IMAGE_BYTES, 0)
    assert "quota" in cluster.run_refused_command(
        "volume", "create", "new", "--size", MIB, "--project", "acme")
    cluster.run_command("volume", *release)
    create_in_project(cluster, "new", IMAGE_BYTES)


def test_project_above_its_quota_keeps_everything_through_a_rebuild(small_cluster):
    cluster = small_cluster
    create_project(cluster, "acme", 8 * MIB)
    for name in ("first", "second"):
        create_in_project(cluster, name, 4 * MIB)
    write_volume(cluster, "first", 1)
    cluster.run_command("project", "set", "acme", "--quota", 6 * MIB, "--snapshot-limit", 3)
    cluster.run_command("snapshot", "create", "first@backup")
    cluster.inject_faults("kill", ["agent0", "agent1"])
    replace_etcd(cluster, cluster.server_names)
    cluster.run_command("metadata", "rebuild", "--yes")
    cluster.start()
    status = cluster.run_command("project", "status", "acme")
    assert (status["charged_bytes"], status["snapshot_limit"]) == (8 * MIB, 3)
    wait_until(lambda: cluster.get_cluster_status()["health"] == "ok", "the cluster is healthy")
    [problem] = cluster.get_cluster_status()["problems"]
    assert problem["code"] == "project_over_quota" and "acme" in problem["message"]
    assert "quota" in cluster.run_refused_command("volume", "resize", "first", "--size", "5M")
    cluster.run_command("volume", "rename", "first", "kept")
    cluster.run_command("volume", "set", "kept", "--project", "acme", "--label", "a=b")
    verify_volume(cluster, "kept", 1)
    cluster.run_command("volume", "set", "second", "--project", "")
    cluster.run_command("volume", "resize", "kept", "--size", "6M")
    assert "project_over_quota" not in str(cluster.get_cluster_status()["problems"])


@pytest.mark.parametrize("is_attached", [False, True])
def test_snapshot_limit_applies_only_to_the_tokens_of_the_project(api, thread_pool, is_attached):
    cluster = api.cluster
    token = api.create_tenant("acme", MIB)
    path = api.create_volume(token, "data")
    write_volume(cluster, "data", 1)
    if is_attached:
        cluster.run_command("volume", "attach", "data")
    project = api.call_operation(api.administrator, "PUT", "/projects/acme", {"snapshot_limit": 2})
    assert (project["quota_bytes"], project["snapshot_limit"]) == (MIB, 2)
    cluster.run_command("snapshot", "create", "data@backup1")

    def request_snapshot(name):
        body = {"name": name, "request_id": name}
        return api.send_request(token, "POST", f"{path}/snapshots", body)

    replies = list(thread_pool.map(request_snapshot, [f"own{index}" for index in range(6)]))
    kept = [document for status, document in replies if status == 200]
    assert [document.get("code") for _, document in replies].count("quota_exceeded") == 4
    assert [request_snapshot(snapshot["name"])[1] for snapshot in kept] == kept
    cluster.run_command("snapshot", "create", "data@backup2")
    api.create_snapshot(api.administrator, path, "backup3")
    api.call_operation(token, "DELETE", f"{path}/snapshots/{kept[0]['id']}")
    assert [request_snapshot(name)[0] for name in ("later1", "later2")] == [200, 403]
    assert "512" in cluster.run_refused_command("project", "set", "acme", "--snapshot-limit", 513)
