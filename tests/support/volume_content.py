"""Writes and verifies the whole content of a small, detached volume."""

from support.block_io import open_export, verify_pattern, write_pattern
from support.dev_cluster import DevCluster


def fill_volume(cluster: DevCluster, name: str, seed: int) -> None:
    with open_export(cluster.run_command("volume", "attach", name)["uri"]) as handle:
        write_pattern(handle, seed, handle.get_size())
    cluster.detach_volume(name)


def verify_volume(cluster: DevCluster, name: str, seed: int) -> None:
    with open_export(cluster.run_command("volume", "attach", name)["uri"]) as handle:
        verify_pattern(handle, seed, handle.get_size())
    cluster.detach_volume(name)
