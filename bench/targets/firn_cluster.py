"""A Firn development cluster with attached volumes."""

import json
import shutil
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

from targets.nbd_load import fill_export
from targets.preallocation import preallocate_files
from targets.processes import COMMAND_TIMEOUT_SECONDS, Json, format_command, run_command, wait_until
from targets.workloads import DEFAULT_VOLUME_GIB, GIB, MIB, Frontend, Setup, Sizes

VOLUME_NAME = "bench"
FULL_VOLUME_SIZE = "466G"  # 500 GB.
AGED_FRAGMENT_SECTORS = 37  # Gives 26 million fragments.
# Three replicas of twice the live data, and free space above the cleaner's threshold.
RAW_CAPACITY_FACTOR = 8
DISK_RESERVE_BYTES = 128 * MIB
CLUSTER_RESERVE_BYTES = 4096 * MIB
RECOVERY_TIMEOUT_SECONDS = 600
CONNECTION_COUNT_MAX = 8
# A discard would release preallocated space.
KEEP_ALLOCATION_SETTING = "server.discard_delay=1d"
# A development cluster has no TLS, and never relays, because its servers are on loopback.
PRODUCTION_SETTINGS = ("cluster.tls=true", "agent.replication=relay")
CONCURRENT_COMMAND_COUNT = 16

Item = TypeVar("Item")
Output = TypeVar("Output")


def map_concurrently(function: Callable[[Item], Output], items: Iterable[Item]) -> list[Output]:
    with ThreadPoolExecutor(CONCURRENT_COMMAND_COUNT) as executor:
        return list(executor.map(function, items))


def format_setting_options(settings: Iterable[str] = ()) -> list[str]:
    """Returns options of `firn dev up` for PRODUCTION_SETTINGS, which `settings` override."""
    by_key = {setting.partition("=")[0]: setting for setting in (*PRODUCTION_SETTINGS, *settings)}
    return [f"--set={setting}" for setting in by_key.values()]


def get_volume_name(volume_index: int) -> str:
    return f"{VOLUME_NAME}{volume_index or ''}"


class FirnCluster:
    def __init__(self, firn_path: Path, directory: Path, volume_bytes: int,
                 has_synthetic_map: bool = False, agent_count: int = 1) -> None:
        self.volume_bytes = volume_bytes
        self.uris: dict[int, str] = {}  # By volume index.
        self._frontends: dict[int, Frontend] = {}
        self._agent_count = agent_count
        self.idle_volumes: dict[str, int] = {}  # Sizes by URI.
        self._firn_path = firn_path
        self._has_synthetic_map = has_synthetic_map
        self._directory = directory
        self._prefix = [str(firn_path), "--config", str(directory / "firn.toml")]

    @property
    def uri(self) -> str:
        return self.uris[0]

    def run_firn(self, *arguments: str) -> Any:
        return json.loads(run_command([*self._prefix, "--json", *arguments]))

    def get_sync_command(self, volume_index: int = 0) -> str:
        return format_command([*self._prefix, "volume", "sync", get_volume_name(volume_index)])

    def sync_volume(self, timeout_seconds: float = COMMAND_TIMEOUT_SECONDS) -> float:
        """Returns the duration in seconds, without the start of the program."""
        return float(self.run_firn("volume", "sync", VOLUME_NAME,
                                   f"--timeout={timeout_seconds:.0f}s")["wait_seconds"])

    def list_disk_files(self) -> list[Path]:
        return sorted(self._directory.glob("server*/disk*.img"))

    def measure_allocated_bytes(self) -> int:
        return sum(512 * path.stat().st_blocks for path in self.list_disk_files())

    def get_device_written_bytes(self) -> dict[str, int]:
        """By disk id. Omits disks that do not respond, or whose server lacks the counter."""
        return {disk["id"]: disk["device_written_bytes"] for disk in self.run_firn("disk", "list")
                if disk.get("device_written_bytes") is not None}

    def get_volume_status(self, volume_index: int = 0) -> Json:
        status: Json = self.run_firn("volume", "status", get_volume_name(volume_index))
        return status

    def list_pids(self, role: str) -> list[int]:
        return [process["pid"] for process in self.run_firn("dev", "ps")
                if process["role"] == role and process["running"]]

    def create_synthetic_volume(self, name: str, size: str, fragment_sectors: int) -> None:
        self.run_firn("volume", "create", name, f"--size={size}")
        run_command([self._firn_path.with_name("firn_synthetic_map"), name,
                     f"--config={self._directory / 'firn.toml'}",
                     f"--fragment-sectors={fragment_sectors}"])

    def wait_for_map(self, name: str) -> None:
        wait_until(lambda: not self.run_firn("volume", "status", name)["map_counting"],
                   f"the map of {name}", RECOVERY_TIMEOUT_SECONDS)

    def create_volume(self, frontend: Frontend, volume_index: int = 0, size: str = "") -> None:
        name = get_volume_name(volume_index)
        if self._has_synthetic_map:
            self.create_synthetic_volume(name, FULL_VOLUME_SIZE, AGED_FRAGMENT_SECTORS)
        else:
            self.run_firn("volume", "create", name, f"--size={size or self.volume_bytes}")
        self._attach_volume(frontend, volume_index)

    def select_frontend(self, frontend: Frontend, volume_index: int = 0) -> bool:
        """Returns whether that took a new attachment."""
        if self._frontends[volume_index] is frontend:
            return False
        self.run_firn("volume", "detach", get_volume_name(volume_index))
        self._attach_volume(frontend, volume_index)
        return True

    def _attach_volume(self, frontend: Frontend, volume_index: int) -> None:
        name = get_volume_name(volume_index)
        options = [f"--max-connections={CONNECTION_COUNT_MAX}"] if frontend is Frontend.NBD else []
        self.uris[volume_index] = self.run_firn(
            "volume", "attach", name, f"--agent=agent{volume_index % self._agent_count}",
            f"--protocol={frontend.protocol}", *options)["uri"]
        self._frontends[volume_index] = frontend
        self.wait_for_map(name)

    def create_idle_volume(self, size_bytes: int) -> None:
        """The volume is filled, and stays attached."""
        name = f"idle{len(self.idle_volumes)}"
        self.run_firn("volume", "create", name, f"--size={size_bytes}")
        uri = self.run_firn("volume", "attach", name)["uri"]
        fill_export(self._firn_path, uri)
        self.idle_volumes[uri] = size_bytes

    def replace_volume(self, frontend: Frontend) -> None:
        self.run_firn("volume", "detach", VOLUME_NAME)
        self.run_firn("volume", "delete", VOLUME_NAME, "--yes")
        wait_until(lambda: not self.run_firn("volume", "list"), "the deletion of the volume",
                   RECOVERY_TIMEOUT_SECONDS)
        self.create_volume(frontend)

    def set_flush_mode(self, flush_mode: str, volume_index: int = 0) -> None:
        self.run_firn("volume", "set", get_volume_name(volume_index), f"--flush-mode={flush_mode}")

    def is_redundant(self) -> bool:
        return bool(self.run_firn("status")["degraded_column_count"] == 0)

    def wait_until_redundant(self) -> None:
        wait_until(self.is_redundant, "full redundancy", RECOVERY_TIMEOUT_SECONDS)

    def wait_until_healthy(self) -> None:
        wait_until(lambda: bool(self.run_firn("status")["health"] == "ok"), "health=ok",
                   RECOVERY_TIMEOUT_SECONDS)


def compute_firn_bytes(volume_bytes: int) -> int:
    """Returns the capacity that the volume may use, which is preallocated."""
    return RAW_CAPACITY_FACTOR * volume_bytes + CLUSTER_RESERVE_BYTES


def compute_sizes(setup: Setup, volume_bytes: int) -> Sizes:
    """`volume_bytes` is the value of --volume-gib, which scales all of `setup.sizes`."""
    if setup.sizes:
        return setup.sizes.scale_by(volume_bytes / (DEFAULT_VOLUME_GIB * GIB))
    share_bytes = compute_firn_bytes(volume_bytes) // setup.disk_count
    # With 128 disks, one serves two columns.
    disk_bytes = max(2 * share_bytes // MIB * MIB + DISK_RESERVE_BYTES, setup.disk_bytes_min)
    return Sizes(volume_bytes, disk_bytes, share_bytes)


@contextmanager
def run_firn_cluster(firn_path: Path, setup: Setup, directory: Path, volume_bytes: int,
                     log_directory: Path,
                     frontend: Frontend = Frontend.NBD) -> Iterator[FirnCluster]:
    """Yields a cluster with empty volumes. On exit, copies its logs to `log_directory`."""
    sizes = compute_sizes(setup, volume_bytes)
    cluster = FirnCluster(firn_path, directory, sizes.volume_bytes, setup.has_synthetic_map,
                          setup.agent_count)
    try:
        run_command([
            firn_path, "dev", "up", "--dir", directory, f"--agents={setup.agent_count}",
            f"--servers={setup.server_count}", f"--disks-per-server={setup.disks_per_server}",
            f"--disk-size={sizes.disk_bytes}",
            "--faults" if setup.has_fault_wrapper else "--no-faults",
            *format_setting_options([KEEP_ALLOCATION_SETTING, *setup.settings])])
        # A server uses the lowest free offsets first.
        preallocate_files(cluster.list_disk_files(), sizes.preallocated_bytes, setup.storage)
        for size_bytes in sizes.idle_volume_bytes:
            cluster.create_idle_volume(size_bytes)
        map_concurrently(
            lambda index: cluster.create_volume(frontend, index, setup.provisioned_size),
            range(setup.volume_count))
        yield cluster
    finally:
        if (directory / "firn.toml").exists():
            for process in cluster.run_firn("dev", "ps"):
                if Path(process["log"]).exists():
                    shutil.copy(process["log"], log_directory)
            cluster.run_firn("dev", "down")
