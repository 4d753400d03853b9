"""What the storage servers save of etcd: its history, and events that no disk has stored."""

import contextlib
import json

import pytest

from regression.test_old_etcd import (
    FIRST_SERVERS, LAST_SERVERS, create_volume, list_volumes,
    read_after_rollback_of_etcd_and_one_disk, run_rebuild, run_without_servers, set_maintenance,
    wait_for_missing_disks,
)
from support.command_line import CommandLine
from support.etcd_gate import EtcdGate
from support.etcd_recovery import (
    begin_recovery, disable_saved_history, list_problem_codes, replace_etcd, run_etcdctl,
    save_etcd_copy, save_etcd_snapshot, wait_for_labels,
)
from support.polling import wait_until
from support.volume_content import fill_volume, verify_volume


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(server_count=3, disks_per_server=1)


@pytest.fixture
def wide_cluster(start_cluster):
    return start_cluster(server_count=6, disks_per_server=1, agent_count=1)


def test_copy_that_no_revision_exposes_and_old_image_serve_no_old_content(cluster):
    def remove_saved_revisions():
        paths = list(cluster.directory.glob(f"server*/etcd-*@revision-{'?' * 16}"))
        assert len(paths) == len(cluster.server_names)
        for path in paths:
            path.unlink()

    assert read_after_rollback_of_etcd_and_one_disk(
        cluster, save_etcd_copy, remove_saved_revisions) is None


def test_copy_with_a_later_revision_and_old_image_serve_no_old_content(cluster):
    def pass_saved_revisions():
        paths = cluster.directory.glob(f"server*/etcd-*@revision-{'?' * 16}")
        saved_revision = max(int(path.read_text()) for path in paths)
        while json.loads(run_etcdctl(cluster, "put", "/unrelated", 0, "-w", "json"))["header"][
                "revision"] <= saved_revision:
            pass

    assert read_after_rollback_of_etcd_and_one_disk(
        cluster, save_etcd_copy, pass_saved_revisions) is None


def test_running_agent_exposes_a_copy_that_no_server_recognizes(cluster):
    """K1."""
    def count_agent_tokens():
        return run_etcdctl(cluster, "get", "--prefix", "/firn/").count("/client_history/agent/")

    create_volume(cluster, "data")
    disable_saved_history(cluster)
    cluster.terminate_process("controller0")
    copy_directory = save_etcd_copy(cluster)
    cluster.run_command("volume", "attach", "data")
    wait_until(count_agent_tokens, "the agent has written a token")
    cluster.detach_volume("data")
    cluster.inject_faults("kill", cluster.server_names)
    replace_etcd(cluster, copy_directory)
    wait_until(lambda: "metadata_incomplete" in list_problem_codes(cluster), "etcd is marked")


def refuse_status(cluster, gate):
    """Daemons and commands that start later use an etcd that refuses to report its status."""
    gate.refuses_status = True
    cluster.config_path.write_text(gate.config_path.read_text())


@pytest.fixture
def status_gate(cluster):
    gate = EtcdGate(cluster)
    yield gate
    gate.close()


def test_unwritable_state_files_do_not_hide_a_restored_snapshot(cluster, status_gate):
    def hide_rollback():
        disable_saved_history(cluster)
        refuse_status(cluster, status_gate)

    assert read_after_rollback_of_etcd_and_one_disk(
        cluster, save_etcd_snapshot, hide_rollback) is None


@pytest.mark.parametrize("refuses_status", [True, False], ids=["refused", "control"])
def test_refused_status_does_not_hide_a_restored_snapshot(wide_cluster, refuses_status):
    """N502. Both responding members confirm the old etcd, but are no majority of the servers.

    The control has a copy, which `Status` does not expose. There the members suffice, and serve the
    old content (docs/limits.md), so nothing but the refusal of `Status` requires the majority.
    """
    cluster = wide_cluster

    def hide_rollback():
        cluster.inject_faults("kill", LAST_SERVERS)
        for name in ("server0", "server1"):
            for kind in ("revision", "history"):
                for path in cluster.directory.glob(f"{name}/etcd-*@{kind}-*"):
                    path.unlink()
        if refuses_status:
            refuse_status(cluster, gate)

    set_maintenance(cluster, LAST_SERVERS, True)
    with contextlib.closing(EtcdGate(cluster)) as gate:
        content = read_after_rollback_of_etcd_and_one_disk(
            cluster, save_etcd_snapshot if refuses_status else save_etcd_copy, hide_rollback)
    assert content == (None if refuses_status else b"O")


def test_cluster_works_with_an_etcd_that_refuses_its_status(cluster, status_gate):
    status_gate.refuses_status = True
    for name in [*cluster.server_names, "controller0", *cluster.agent_names]:
        status_gate.restart_behind_gate(name)
    command_line = CommandLine(status_gate.config_path)
    command_line.run_command("volume", "create", "data", "--size", "4M")
    fill_volume(cluster, "data", 1)
    cluster.inject_fault("kill", "server2")
    verify_volume(cluster, "data", 1)
    status_gate.restart_behind_gate("server2")
    copy_directory = save_etcd_snapshot(cluster)
    fill_volume(cluster, "data", 2)
    replace_etcd(cluster, copy_directory)
    wait_until(lambda: list_volumes(cluster)["data"]["generation"] > 65536, "it is restored")
    verify_volume(cluster, "data", 2)


def lose_attachment(cluster):
    """Returns after the controller has stored that state of `data`, and has been stopped."""
    agent_name = cluster.run_command("volume", "attach", "data")["agent"]
    cluster.inject_fault("power-loss", agent_name)
    cluster.inject_fault("restart", agent_name)
    wait_until(lambda: cluster.get_volume_status("data")["state"] == "lost", "it is lost")
    wait_for_labels(cluster)
    cluster.inject_fault("kill", "controller0")


def create_volume_on_first_servers(cluster):
    run_without_servers(
        cluster, LAST_SERVERS, lambda: create_volume(cluster, "data", "--stripe-width", 3))


@pytest.mark.parametrize("save_etcd", [lambda cluster: None, save_etcd_copy], ids=["lost", "old"])
def test_rebuild_keeps_a_detach_that_no_label_has(wide_cluster, save_etcd):
    cluster = wide_cluster
    create_volume_on_first_servers(cluster)
    lose_attachment(cluster)
    copy_directory = save_etcd(cluster)
    cluster.inject_faults("kill", [*FIRST_SERVERS, "server3"])
    cluster.run_command("volume", "detach", "data")
    begin_recovery(cluster, copy_directory, ["server4"])
    assert run_rebuild(cluster) == 0
    assert cluster.get_volume_status("data")["state"] == "detached"


def test_detach_is_not_confirmed_before_two_servers_have_saved_it(cluster):
    create_volume(cluster, "data")
    lose_attachment(cluster)
    cluster.inject_faults("kill", ["server1", "server2"])
    for _ in ("first", "repeated"):
        assert "could revert" in cluster.run_refused_command("volume", "detach", "data")
    cluster.inject_fault("restart", "server1")
    cluster.run_command("volume", "detach", "data")
    begin_recovery(cluster)
    assert run_rebuild(cluster) == 0
    assert cluster.get_volume_status("data")["state"] == "detached"


@pytest.mark.parametrize("has_lost_disks", [False, True])
def test_rebuild_keeps_a_deletion_that_no_disk_has_seen(wide_cluster, has_lost_disks):
    cluster = wide_cluster
    create_volume_on_first_servers(cluster)
    wait_for_labels(cluster)
    cluster.inject_faults("kill", FIRST_SERVERS)
    wait_for_missing_disks(cluster, FIRST_SERVERS)
    for name in FIRST_SERVERS if has_lost_disks else []:
        cluster.run_command("disk", "declare-lost", f"{name}/disk0", "--yes", "--allow-data-loss")
    cluster.run_command("volume", "delete", "data", "--yes")
    begin_recovery(cluster)
    assert run_rebuild(cluster) == 0
    assert not list_volumes(cluster)
