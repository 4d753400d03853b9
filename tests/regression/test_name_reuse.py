"""A command acts on the volume that had the name at its start, and a request on that of its id."""

import pytest

from support.api_server import verify_volume, write_volume
from support.block_io import make_pattern, open_export
from support.command_line import CommandLine
from support.etcd_gate import READ_PATH, WRITE_PATH
from support.polling import wait_until


def create_two_volumes(cluster):
    """Each has a snapshot `old` of other content."""
    for name, seed in (("data", 1), ("other", 2)):
        cluster.run_command("volume", "create", name, "--size", "1M")
        write_volume(cluster, name, seed + 10)
        cluster.run_command("snapshot", "create", f"{name}@old")
        write_volume(cluster, name, seed)


@pytest.mark.parametrize("command, key", [
    ("volume attach data", "agents/agent0"),
    ("volume attach data --force", "agents/agent0"),
    ("volume attach data@old", "agents/agent0"),
    ("volume export data {path}", "agents/agent0"),
    ("volume export data@old {path}", "agents/agent0"),
    ("volume salvage data copy", "controller/leader"),
    ("snapshot diff data@old --since old", "agents/agent0"),
    ("snapshot rollback data@old --yes", "controller/leader"),
    ("snapshot delete data@old --yes", "controller/leader"),
    ("snapshot create data@new", "controller/leader"),
    ("volume clone data@old copy", "controller/leader"),
])
def test_command_fails_if_the_name_passes_to_another_volume(
    small_cluster, etcd_gate, tmp_path, command, key
):
    cluster = small_cluster
    create_two_volumes(cluster)
    arguments = command.format(path=tmp_path / "image").split()
    # The export attaches by the agent's address, which it reads after its last check.
    with etcd_gate.hold_next(READ_PATH, key=key) as hold:
        pending = CommandLine(etcd_gate.config_path).start_command(*arguments)
        hold.wait_until_reached()
        cluster.run_command("volume", "rename", "data", "kept")
        cluster.run_command("volume", "rename", "other", "data")
    exit_status, stdout, stderr = pending.wait_for_output()
    assert exit_status == 1 and "renamed" in stderr + stdout, stdout + stderr
    for name, seed in (("kept", 1), ("data", 2)):
        assert cluster.get_volume_status(name)["state"] == "detached"
        [snapshot] = cluster.run_command("snapshot", "list", name)
        assert snapshot["agents"] == []
        verify_volume(cluster, name, seed)


def test_import_does_not_replace_a_volume_that_took_the_name(small_cluster, etcd_gate, tmp_path):
    cluster = small_cluster
    cluster.run_command("volume", "create", "other", "--size", "1M")
    write_volume(cluster, "other", 1)
    (tmp_path / "image").write_bytes(make_pattern(2, 0))
    with etcd_gate.hold_next(READ_PATH, key="controller/leader") as hold:
        pending = CommandLine(etcd_gate.config_path).start_command(
            "volume", "import", tmp_path / "image", "data", "--replace")
        hold.wait_until_reached()
        cluster.run_command("volume", "rename", "other", "data")
    assert pending.wait_for_output()[0] == 1
    verify_volume(cluster, "data", 1)


def test_resize_does_not_disconnect_the_client_of_another_volume(small_cluster, etcd_gate):
    cluster = small_cluster
    cluster.attach_new_volume("data", "1M")
    with etcd_gate.hold_next(WRITE_PATH, holds_response=True) as hold:
        pending = CommandLine(etcd_gate.config_path).start_command(
            "volume", "resize", "data", "--size", "2M", "--reconnect")
        hold.wait_until_reached()
        cluster.detach_volume("data")
        cluster.run_command("volume", "rename", "data", "kept")
        with open_export(cluster.attach_new_volume("data", "1M")["uri"]) as handle:
            cluster.run_command("volume", "resize", "data", "--size", "4M")
            hold.release()
            pending.wait_for_result()
            assert handle.pread(512, 0) == bytes(512)


@pytest.mark.parametrize("method, body, key", [
    ("GET", None, "volumes/data"),
    ("PATCH", {"iops_limit": 1000}, "volumes/data"),
    ("DELETE", None, "controller/leader"),
])
def test_request_finds_a_volume_that_is_renamed_meanwhile(
    api, etcd_gate, thread_pool, method, body, key
):
    api.start(etcd_gate.config_path)
    path = api.create_volume(api.administrator, "data")
    with etcd_gate.hold_next(READ_PATH, key=key, skip_count=int(method != "DELETE")) as hold:
        pending = thread_pool.submit(api.send_request, api.administrator, method, path, body)
        hold.wait_until_reached()
        api.cluster.run_command("volume", "rename", "data", "renamed")
    assert pending.result()[0] == 200
    assert len(api.cluster.run_command("volume", "list")) == int(method != "DELETE")


def test_change_succeeds_beside_a_detach_and_another_change(api, etcd_gate, thread_pool):
    api.start(etcd_gate.config_path)
    cluster = api.cluster
    path = f"/volumes/{cluster.run_command('volume', 'create', 'data', '--size', '1M')['id']}"
    request = (api.send_request, api.administrator, "PATCH", path)
    cluster.run_command("volume", "attach", "data")
    with etcd_gate.hold_next(WRITE_PATH, holds_response=True) as hold:
        pending = thread_pool.submit(*request, {"iops_limit": 1000})
        hold.wait_until_reached()
        cluster.detach_volume("data")
    assert pending.result()[0] == 200
    # The request has made its label when it reads the address of a disk.
    with etcd_gate.hold_next(READ_PATH, key="disks/") as hold:
        pending = thread_pool.submit(*request, {"iops_limit": 2000})
        hold.wait_until_reached()
        cluster.run_command("volume", "set", "data", "--label", "a=b")
    assert pending.result()[0] == 200


def test_volume_with_an_undecodable_record_is_not_denied(api, etcd_gate):
    token = api.create_tenant("acme")
    path = api.create_volume(token, "data")
    etcd_gate.put_value("volumes/data", "{")
    api.start()
    wait_until(lambda: api.cluster.run_command("volume", "list")[0]["state"] == "unreadable",
               "the record is unreadable")
    for request in (("GET", path), ("DELETE", path), ("DELETE", "/projects/acme")):
        assert api.send_request(api.administrator, *request)[0] == 500, request


def test_clone_is_repeatable_after_a_rename_of_its_source(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    cluster.run_command("volume", "create", "source", "--size", "4M")
    cluster.run_command("snapshot", "create", "source@base")
    clone_id = cluster.run_command("volume", "clone", "source@base", "copy")["id"]
    cluster.run_command("volume", "rename", "source", "renamed")
    assert cluster.run_command("volume", "clone", "renamed@base", "copy")["id"] == clone_id
