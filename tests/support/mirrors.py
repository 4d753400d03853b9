"""Two development clusters that are each other's site `remote`."""

import time
from typing import Any, Callable

from support.block_io import open_export
from support.dev_cluster import DevCluster
from support.polling import wait_until
from support.units import MIB


def start_sites(
    start_cluster: Callable[..., DevCluster], **options: Any
) -> tuple[DevCluster, DevCluster]:
    first, second = (
        start_cluster(server_count=3, disks_per_server=1, disk_size="4G", **options)
        for _ in range(2)
    )
    first.run_command("dev", "link", second.directory)
    return first, second


def enable_mirror(primary: DevCluster, *names: str) -> dict[str, Any]:
    return primary.run_command("mirror", "enable", *names, "--site", "remote", "--interval", "1s")


def get_mirror(site: DevCluster, name: str) -> dict[str, Any]:
    return site.run_command("mirror", "status", name)


def wait_for_copy(site: DevCluster, name: str) -> dict[str, Any]:
    """Waits until the standby has every write that was acknowledged before the call."""
    start_time = time.monotonic()

    def get_current_status() -> Any:
        query_time = time.monotonic()
        status = get_mirror(site, name)
        lag_seconds = status["lag_seconds"]
        return lag_seconds is not None and query_time - lag_seconds > start_time and status

    return wait_until(get_current_status, f"the standby of {name} is current", interval_seconds=0.1)


def list_snapshot_names(site: DevCluster, name: str) -> list[str]:
    return [row["name"] for row in site.run_command("snapshot", "list", name, "--brief")]


def read_volume(site: DevCluster, name: str) -> bytes:
    """`name` is a detached volume or a snapshot."""
    with open_export(site.run_command("volume", "attach", name)["uri"]) as handle:
        data = b"".join(handle.pread(MIB, offset) for offset in range(0, handle.get_size(), MIB))
    site.run_command("volume", "detach", name, "--force")
    return data


def write_volume(site: DevCluster, name: str, data: bytes, offset: int = 0) -> None:
    with open_export(site.run_command("volume", "attach", name)["uri"]) as handle:
        for position in range(0, len(data), MIB):
            handle.pwrite(data[position:position + MIB], offset + position)
    site.detach_volume(name)


def switch_sites(primary: DevCluster, standby: DevCluster, name: str) -> None:
    assert primary.run_command("mirror", "demote", name)["role"] == "standby"
    assert standby.run_command("mirror", "promote", name, "--yes")["role"] == "primary"
