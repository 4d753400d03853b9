"""Injects a fault into a Firn cluster during a run."""

import math
import time
from collections.abc import Iterator
from contextlib import contextmanager

from targets.firn_cluster import FirnCluster, map_concurrently
from targets.workloads import Fault

FAULT_SECONDS = 2
JITTER_MS = 20
# Two thirds of the mean write of the open loop.
THROTTLE_BYTES_PER_WRITE = 25_000


def compute_throttle_megabytes_per_second(open_loop_rate: float) -> int:
    return math.ceil(open_loop_rate * THROTTLE_BYTES_PER_WRITE / 1e6)


class FaultInjector:
    """Selects members of the volume's first column, so that the fault affects the volume."""

    def __init__(self, cluster: FirnCluster, fault: Fault | None, open_loop_rate: float) -> None:
        self._throttle_megabytes = compute_throttle_megabytes_per_second(open_loop_rate)
        self._cluster = cluster
        self._fault = fault
        column = cluster.get_volume_status()["columns"][0]
        self._disk_names: list[str] = [disk["name"] for disk in column["disks"]]
        self._server_name = self._disk_names[0].split("/")[0]

    @contextmanager
    def manage_run(self) -> Iterator[None]:
        """Applies a permanent fault. On exit, removes every fault except a server loss."""
        if self._fault is Fault.JITTER:
            self._start_jitter()
        elif self._fault is Fault.THROTTLE:
            disk_names = [disk["name"] for disk in self._cluster.run_firn("disk", "list")]
            map_concurrently(self._throttle_disk, disk_names)
        try:
            yield
        finally:
            if self._fault is Fault.SERVER_KILL:
                self._run_fault_command("restart", self._server_name)
            if self._fault not in (None, Fault.SERVER_LOSS):
                self._run_fault_command("heal")

    def wait_for_recovery(self) -> None:
        if self._fault is Fault.SERVER_PAUSE:
            # A well-filled cluster has warnings also without a fault.
            self._cluster.wait_until_redundant()
        elif self._fault not in (None, Fault.SERVER_LOSS):
            self._cluster.wait_until_healthy()

    def inject_timed_fault(self, delay_seconds: float) -> tuple[float, float] | None:
        """Returns Unix times that enclose the fault; for a kill, its first FAULT_SECONDS."""
        if self._fault in (None, Fault.JITTER, Fault.THROTTLE):
            return None
        time.sleep(delay_seconds)
        start_time = time.time()
        if self._fault is Fault.SERVER_PAUSE:
            self._run_fault_command("pause", self._server_name)
        elif self._fault in (Fault.SERVER_KILL, Fault.SERVER_LOSS):
            self._run_fault_command("kill", self._server_name)
        elif self._fault is Fault.TIMED_JITTER:
            self._start_jitter()
        else:
            disk_count = 2 if self._fault is Fault.COLUMN_STALL else 1
            map_concurrently(self._stall_disk, self._disk_names[:disk_count])
        try:
            time.sleep(FAULT_SECONDS)
        finally:
            if self._fault is Fault.SERVER_PAUSE:
                self._run_fault_command("resume", self._server_name)
            elif self._fault is Fault.TIMED_JITTER:
                self._run_fault_command("heal")
        return start_time, time.time()

    def declare_server_lost(self) -> None:
        disk_ids = [disk["id"] for disk in self._cluster.run_firn("disk", "list")
                    if disk["name"].startswith(f"{self._server_name}/")]
        for disk_id in disk_ids:
            self._cluster.run_firn("disk", "declare-lost", disk_id, "--yes")

    def end_jitter(self) -> None:
        """Call after the timed window, so that reading the data back is not delayed."""
        if self._fault is Fault.JITTER:
            self._run_fault_command("heal")

    def _start_jitter(self) -> None:
        self._run_fault_command("jitter", "all", f"--max-ms={JITTER_MS}")

    def _throttle_disk(self, disk_name: str) -> None:
        self._run_fault_command("throttle", disk_name,
                                f"--megabytes-per-second={self._throttle_megabytes}")

    def _stall_disk(self, disk_name: str) -> None:
        self._run_fault_command("stall", disk_name, f"--seconds={FAULT_SECONDS}")

    def _run_fault_command(self, *arguments: str) -> None:
        self._cluster.run_firn("dev", "fault", *arguments)
