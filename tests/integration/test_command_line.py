"""The documented commands, their JSON keys and their refusals."""

import os
import shutil
import time

import nbd
import pytest

from support.block_io import open_export, verify_pattern, write_pattern
from support.polling import wait_until
from support.units import GIB, KIB, MIB

RPC_SILENCE_TIMEOUT_SECONDS = 5


def list_volume_names(cluster):
    return sorted(volume["name"] for volume in cluster.run_command("volume", "list"))


def test_development_cluster_restarts_with_its_data(cluster):
    processes = cluster.list_processes()
    assert set(processes) == {
        "etcd0", "controller0", *cluster.server_names, *cluster.holder_names, *cluster.agent_names
    }
    for name, process in processes.items():
        assert process["running"] is True and name.startswith(process["role"])
        os.kill(process["pid"], 0)
    disks = cluster.list_disks()
    assert sorted(disk["name"] for disk in disks) == cluster.disk_names
    assert {disk["state"] for disk in disks} == {"up"}
    assert len({disk["id"] for disk in disks}) == len(disks)
    status = cluster.get_cluster_status()
    assert (status["health"], status["degraded_column_count"]) == ("ok", 0)

    cluster.inject_fault("kill", "server1")
    assert cluster.list_processes()["server1"]["running"] is False
    cluster.start()
    assert cluster.list_processes()["server1"]["running"] is True
    assert cluster.list_processes()["server0"]["pid"] == processes["server0"]["pid"]

    with open_export(cluster.attach_new_volume("volume", "64M")["uri"]) as handle:
        write_pattern(handle, 1, 16 * MIB)
        cluster.stop()
    assert not any(process["running"] for process in cluster.list_processes().values())
    cluster.start()
    assert {disk["id"] for disk in cluster.list_disks()} == {disk["id"] for disk in disks}
    with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
        verify_pattern(handle, 1, 16 * MIB)


def test_development_cluster_restarts_after_another_has_taken_its_ports(start_cluster):
    options = {"server_count": 3, "disks_per_server": 1, "agent_count": 1}
    cluster, other_cluster = start_cluster(**options), start_cluster(**options)
    with open_export(cluster.attach_new_volume("volume", "64M")["uri"]) as handle:
        write_pattern(handle, 1, MIB)
    original_endpoints = cluster.read_config()["etcd"]["endpoints"]
    other_cluster.stop()
    cluster.stop()
    # The file names the preferred block of ports.
    shutil.copy(cluster.directory / "dev.json", other_cluster.directory)
    other_cluster.start()
    cluster.start()
    assert cluster.read_config()["etcd"]["endpoints"] != original_endpoints
    with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
        verify_pattern(handle, 1, MIB)
    assert list_volume_names(other_cluster) == []


def test_create_parses_sizes_and_refuses_invalid_input(cluster):
    sizes = {
        "512K": 512 * KIB, "3M": 3 * MIB, "2G": 2 * GIB, "1T": 1024 * GIB, "5MiB": 5 * MIB,
        "1GiB": GIB, "512KB": 512_000, "64MB": 64_000_000, "500GB": 500_000_000_000,
    }
    for size, size_bytes in sizes.items():
        result = cluster.run_command("volume", "create", f"v{size}", "--size", size)
        assert (result["name"], result["size_bytes"]) == (f"v{size}", size_bytes)
        assert result["stripe_width"] == len(cluster.disk_names)
    for options in (
        [], ["--size", "0"], ["--size", "-1G"], ["--size", "12X"], ["--size", "99999999999T"],
        ["--size", "1G", "--stripe-width", "2"], ["--size", "1G", "--flush-mode", "never"],
    ):
        cluster.run_refused_command("volume", "create", "invalid", *options)
    cluster.run_refused_command("volume", "create", "", "--size", "1G")
    cluster.run_command("volume", "create", "v2G", "--size", "2G")
    assert "v2G" in cluster.run_refused_command("volume", "create", "v2G", "--size", "3G")
    assert list_volume_names(cluster) == sorted(f"v{size}" for size in sizes)
    result = cluster.run_command("volume", "create", "narrow", "--size", "1G", "--stripe-width", 3)
    assert result["stripe_width"] == 3


def test_unknown_names_are_refused_by_name(cluster):
    for verb, *options in (
        ["attach"], ["status"], ["sync"], ["detach"], ["wait", "--attachment", 1, "--epoch", 1],
    ):
        assert "unknown7" in cluster.run_refused_command("volume", verb, "unknown7", *options)
    cluster.run_command("volume", "create", "volume", "--size", "64M")
    message = cluster.run_refused_command("volume", "attach", "volume", "--agent", "agent9")
    assert "agent9" in message
    assert cluster.get_volume_status("volume")["state"] == "detached"
    assert "server9" in cluster.run_refused_command("dev", "fault", "kill", "server9")
    cluster.run_refused_command("disk", "declare-lost", "0123456789abcdef", "--yes")
    missing_path = cluster.directory / "missing.toml"
    assert "missing.toml" in cluster.run_refused_command("status", "--config", missing_path)


def test_attach_detach_and_delete_protect_a_volume_in_use(cluster):
    attachment = cluster.attach_new_volume("volume", "64M")
    assert attachment["uri"].startswith("nbd+unix:///") and attachment["recovery_seconds"] > 0
    assert attachment.get("recovered_epoch") is None
    repeated = cluster.run_command("volume", "attach", "volume")
    for key in ("uri", "attachment_id", "generation"):
        assert repeated[key] == attachment[key]
    cluster.run_refused_command("volume", "attach", "volume", "--max-connections", 2)
    message = cluster.run_refused_command("volume", "attach", "volume", "--agent", "agent1")
    assert "agent0" in message
    cluster.run_refused_command("volume", "delete", "volume", "--yes")
    with open_export(attachment["uri"]) as handle:
        write_pattern(handle, 1, 8 * MIB)
        assert "--force" in cluster.run_refused_command("volume", "detach", "volume")
        write_pattern(handle, 2, 8 * MIB)
        cluster.run_command("volume", "detach", "volume", "--force")
        with pytest.raises(nbd.Error):
            handle.pwrite(bytes(512), 0)
    assert cluster.get_volume_status("volume")["state"] == "detached"
    cluster.run_refused_command("volume", "sync", "volume")
    cluster.inject_fault("power-loss", "agent0")

    successor = cluster.run_command("volume", "attach", "volume", "--agent", "agent1")
    assert successor["generation"] > attachment["generation"]
    assert successor["attachment_id"] != attachment["attachment_id"]
    assert successor.get("recovered_epoch") is None
    with open_export(successor["uri"]) as handle:
        verify_pattern(handle, 2, 8 * MIB)
    cluster.detach_volume("volume")
    assert "--yes" in cluster.run_refused_command("volume", "delete", "volume")
    assert list_volume_names(cluster) == ["volume"]
    cluster.run_command("volume", "delete", "volume", "--yes")
    assert list_volume_names(cluster) == []
    cluster.start()
    with open_export(cluster.attach_new_volume("volume", "64M")["uri"]) as handle:
        assert not any(handle.pread(8 * MIB, 0))


def test_epochs_sync_and_wait(cluster):
    attachment = cluster.attach_new_volume("volume", "64M")
    attachment_option = ("--attachment", attachment["attachment_id"])
    status = cluster.get_volume_status("volume")
    assert (status["state"], status["attachment_id"]) == ("attached", attachment["attachment_id"])
    assert (status["acknowledged_epoch"], status["durable_epoch"], status["live_bytes"]) == (0,) * 3
    with open_export(attachment["uri"]) as handle:
        write_pattern(handle, 1, 4 * MIB)
        handle.flush()
        handle.pwrite(b"x" * 512, 4 * MIB, nbd.CMD_FLAG_FUA)
        assert cluster.get_volume_status("volume")["acknowledged_epoch"] == 2
        cluster.run_command("volume", "wait", "volume", *attachment_option, "--epoch", 2)
        result = cluster.run_command("volume", "sync", "volume", *attachment_option)
        assert (result["attachment_id"], result["durable_epoch"]) == (attachment_option[1], 3)
        status = cluster.get_volume_status("volume")
        assert (status["undurable_bytes"], status["durability_lag_seconds"]) == (0, 0)
        assert status["stored_bytes"] >= status["live_bytes"] == 4 * MIB + 512

        cluster.pause_processes(cluster.server_names)
        handle.flush()
        wait = cluster.start_command("volume", "wait", "volume", *attachment_option, "--epoch", 4)
        sync = cluster.start_command("volume", "sync", "volume")
        wait_until(
            lambda: cluster.get_volume_status("volume")["backpressure_reason"]
            or cluster.get_volume_status("volume")["durability_lag_seconds"] > 1,
            "epoch 4 has been undurable for a second",
        )
        assert wait.is_running() and sync.is_running()
        cluster.inject_faults("resume", cluster.server_names)
        wait.wait_for_result()
        assert sync.wait_for_result()["durable_epoch"] == 5
    cluster.detach_volume("volume")
    result = cluster.run_command("volume", "wait", "volume", *attachment_option, "--epoch", 4)
    assert result["durable_epoch"] == 5
    cluster.run_command("volume", "attach", "volume")
    cluster.run_refused_command("volume", "sync", "volume", *attachment_option)
    cluster.run_command("volume", "wait", "volume", *attachment_option, "--epoch", 5)
    cluster.run_refused_command("volume", "wait", "volume", *attachment_option, "--epoch", 6)


def test_sync_that_retries_closes_one_epoch(cluster):
    cluster.attach_new_volume("volume", "64M")
    cluster.inject_faults("slow", cluster.disk_names, "--delay-ms", 1500)
    sync = cluster.start_command("volume", "sync", "volume")
    wait_until(
        lambda: cluster.get_volume_status("volume")["acknowledged_epoch"] == 1,
        "the agent has received the request",
    )
    cluster.pause_processes(cluster.agent_names)
    time.sleep(RPC_SILENCE_TIMEOUT_SECONDS + 2)
    assert sync.is_running()
    cluster.inject_faults("resume", cluster.agent_names)
    assert sync.wait_for_result()["durable_epoch"] == 1
    assert cluster.run_command("volume", "sync", "volume")["durable_epoch"] == 2


def test_set_changes_flush_mode_of_attached_volume(cluster):
    with open_export(cluster.attach_new_volume("volume", "64M")["uri"]) as handle:
        cluster.run_command("volume", "set", "volume", "--flush-mode", "durable")
        cluster.inject_faults("slow", cluster.disk_names, "--delay-ms", 500)
        handle.pwrite(b"x" * 512, 0)
        handle.flush()
        assert cluster.get_volume_status("volume")["durable_epoch"] == 1


def test_resize_keeps_data_and_adds_zeros(cluster):
    with open_export(cluster.attach_new_volume("volume", "16M")["uri"]) as handle:
        write_pattern(handle, 1, 16 * MIB)
    cluster.run_refused_command("volume", "resize", "volume", "--size", "8M")
    cluster.run_command("volume", "resize", "volume", "--size", "8G")
    with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
        assert handle.get_size() == 8 * GIB
        assert not any(handle.pread(MIB, 16 * MIB))
        write_pattern(handle, 2, MIB, start=8 * GIB - MIB)
    cluster.detach_volume("volume")
    with open_export(cluster.run_command("volume", "attach", "volume")["uri"]) as handle:
        verify_pattern(handle, 1, 16 * MIB)
        verify_pattern(handle, 2, MIB, start=8 * GIB - MIB)


def test_lag_buckets_count_every_operation(cluster):
    with open_export(cluster.attach_new_volume("volume", "16M")["uri"]) as handle:
        for index in range(50):
            handle.pwrite(bytes([1]) * 512, 512 * index)
        handle.pwrite(bytes([2]) * MIB, MIB)
    cluster.run_command("volume", "sync", "volume")
    status = cluster.get_volume_status("volume")
    bounds_us, counts = zip(*status["durability_lag_buckets"])
    assert sum(counts) == 52  # The sync is an operation too.
    maximum_us = status["durability_lag_max_seconds"] * 1e6
    assert list(bounds_us) == sorted(set(bounds_us))
    assert maximum_us <= bounds_us[-1] <= 1.1 * maximum_us + 100


def test_delete_returns_space(cluster):
    def get_used_bytes():
        return sum(disk["used_bytes"] for disk in cluster.list_disks())

    initial_bytes = get_used_bytes()
    with open_export(cluster.attach_new_volume("volume", "1G")["uri"]) as handle:
        write_pattern(handle, 1, 64 * MIB)
    cluster.detach_volume("volume")
    assert get_used_bytes() >= initial_bytes + 3 * 64 * MIB
    cluster.run_command("volume", "delete", "volume", "--yes")
    wait_until(lambda: get_used_bytes() == initial_bytes, "the disks free the volume's extents")
