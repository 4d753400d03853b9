"""Replaces the etcd of a development cluster with an empty or an older one."""

import contextlib
import json
import re
import shutil
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Optional

from formats.etcd_keys import read_keys
from support.block_io import run_tool
from support.dev_cluster import DevCluster
from support.polling import wait_until

_UNDETECTABLE_COPY_NAME = "undetectable-etcd-copy"


def run_etcdctl(cluster: DevCluster, *arguments: object) -> str:
    [endpoint] = set(re.findall(r"http://127.0.0.1:\d+", cluster.config_path.read_text()))
    return run_tool("env", "ETCDCTL_API=3", "etcdctl", "--endpoints", endpoint, *arguments)


def save_etcd_snapshot(cluster: DevCluster, name: str = "etcd-snapshot") -> Path:
    """Like save_etcd_copy(), but through `etcdctl snapshot restore`, which starts a new log."""
    snapshot_path = cluster.directory / f"{name}.db"
    first_port = json.loads((cluster.directory / "dev.json").read_text())["first_port"]
    peer_url = f"http://127.0.0.1:{first_port}"
    run_etcdctl(cluster, "snapshot", "save", snapshot_path)
    run_etcdctl(
        cluster, "snapshot", "restore", snapshot_path, "--name", "etcd0",
        "--data-dir", cluster.directory / name, "--initial-cluster", f"etcd0={peer_url}",
        "--initial-advertise-peer-urls", peer_url,
    )
    return cluster.directory / name


def save_etcd_copy(cluster: DevCluster, name: str = "etcd-copy") -> Path:
    """Copies the data directory of etcd, which is paused meanwhile. Returns the copy."""
    cluster.inject_fault("pause", "etcd0")
    try:
        return Path(shutil.copytree(cluster.directory / "etcd0", cluster.directory / name))
    finally:
        cluster.inject_fault("resume", "etcd0")


def disable_state_files(cluster: DevCluster, file_kind: str) -> None:
    """Keeps the servers from saving the `revision` or the `history` token of the current etcd."""
    def replace_with_directory(path: Path) -> bool:
        with contextlib.suppress(FileExistsError, IsADirectoryError):
            path.unlink()
            path.mkdir()
        return path.is_dir()

    for name in cluster.server_names:
        wait_until(
            lambda: {*map(replace_with_directory, cluster.directory.glob(
                f"{name}/etcd-*@{file_kind}-{'?' * 16}"))} == {True},
            f"{name} cannot save the {file_kind}",
        )


def disable_saved_history(cluster: DevCluster) -> None:
    """Keeps the servers from detecting an older copy of the current etcd."""
    disable_state_files(cluster, "revision")
    disable_state_files(cluster, "history")


def save_undetectable_etcd_copy(cluster: DevCluster) -> Path:
    """Like save_etcd_copy(), but only the disks can expose this copy."""
    disable_saved_history(cluster)
    return save_etcd_copy(cluster, _UNDETECTABLE_COPY_NAME)


@contextlib.contextmanager
def _keep_client_tokens(cluster: DevCluster) -> Iterator[None]:
    """Hides a replacement of etcd from the history tokens of running agents and controllers."""
    names = [
        name for name, process in cluster.list_processes().items()
        if name.startswith(("agent", "controller")) and process["running"] and not process["paused"]
    ]
    cluster.inject_faults("pause", names)
    keys = [key for key in read_keys(cluster)[0] if names and "/rebuild/client_history/" in key]
    yield
    for key in keys:
        run_etcdctl(cluster, "put", key, "1000000 0")
    cluster.inject_faults("resume", names)


def replace_etcd(cluster: DevCluster, copy_directory: Optional[Path] = None) -> None:
    """Restarts etcd from `copy_directory`, or empty. All other processes keep running."""
    is_undetectable = copy_directory and copy_directory.name == _UNDETECTABLE_COPY_NAME
    with _keep_client_tokens(cluster) if is_undetectable else contextlib.nullcontext():
        cluster.inject_fault("kill", "etcd0")
        shutil.rmtree(cluster.directory / "etcd0")
        if copy_directory:
            shutil.copytree(copy_directory, cluster.directory / "etcd0")
        cluster.inject_fault("restart", "etcd0")


def begin_recovery(
    cluster: DevCluster,
    copy_directory: Optional[Path] = None,
    stopped_server_names: Collection[str] = (),
) -> None:
    """Steps 1 to 3 of "Losing etcd" in docs/operations.md, without `stopped_server_names`."""
    processes = cluster.list_processes()
    for name in ["controller0", *cluster.agent_names]:
        if processes[name]["running"]:
            cluster.terminate_process(name)
    cluster.inject_faults("kill", cluster.server_names)
    replace_etcd(cluster, copy_directory)
    for name in cluster.server_names:
        if name not in stopped_server_names:
            cluster.inject_fault("restart", name)
            cluster.wait_for_disk(f"{name}/disk0", "up")


def finish_recovery(cluster: DevCluster) -> None:
    """Step 6."""
    cluster.inject_faults("restart", ["controller0", *cluster.agent_names])


def wait_for_labels(cluster: DevCluster) -> None:
    wait_until(
        lambda: cluster.get_cluster_status()["outdated_label_count"] == 0, "labels are current"
    )


def list_problem_codes(cluster: DevCluster) -> list[str]:
    return [problem["code"] for problem in cluster.get_cluster_status()["problems"]]


def list_volume_servers(cluster: DevCluster, volume_name: str) -> list[str]:
    columns = cluster.get_volume_status(volume_name)["columns"]
    return sorted({disk["name"].split("/")[0] for column in columns for disk in column["disks"]})
