"""A `firn dev` cluster that belongs to one test."""

import os
import shutil
import signal
import tempfile
import tomllib
from pathlib import Path
from typing import Any, Optional

from support.command_line import CommandError, CommandLine
from support.polling import wait_until
from support.signals import stop_processes
from support.units import KIB

# Checkpoints and cleaning run continuously on a small volume. Records are relayed as between
# hosts; with the default, a cluster on loopback fans out.
FREQUENT_MAINTENANCE = {
    "agent.checkpoint_bytes_min": "4M",
    "agent.space_slack_bytes": "16M",
    "agent.replication": "relay",
}


class DevCluster(CommandLine):
    def __init__(
        self,
        server_count: int = 4,
        disks_per_server: int = 2,
        disk_size: str = "1G",
        agent_count: int = 2,
        settings: Optional[dict[str, str]] = None,
        parent_directory: Optional[str] = None,
        injects_faults: bool = True,
    ):
        # Not under pytest's tmp_path, which is too long for the paths of Unix sockets.
        self.directory = Path(tempfile.mkdtemp(prefix="firn-", dir=parent_directory))
        super().__init__(self.directory / "firn.toml")
        self.server_names = [f"server{index}" for index in range(server_count)]
        self.agent_names = [f"agent{index}" for index in range(agent_count)]
        self.holder_names = [f"holder{index}" for index in range(agent_count)]
        self.disk_names = [
            f"{server}/disk{index}"
            for server in self.server_names for index in range(disks_per_server)
        ]
        self._stopped_names: set[str] = set()
        self._options = [
            "--servers", server_count, "--disks-per-server", disks_per_server,
            "--disk-size", disk_size, "--agents", agent_count,
            *([] if injects_faults else ["--no-faults"]),
        ]
        self.settings = dict(settings or {})  # A process applies a change when it next starts.

    def start(self) -> None:
        """Starts every process that is not running."""
        options = [f"--set={name}={value}" for name, value in self.settings.items()]
        self.run_command("dev", "up", "--dir", self.directory, *self._options, *options)
        self._stopped_names.clear()

    def stop(self) -> None:
        self.run_command("dev", "down")
        self._stopped_names.update(self.list_processes())

    def destroy(self, log_directory: Path) -> None:
        """Ends all processes, copies their logs and deletes the data. Fails if one had crashed."""
        try:
            if self.config_path.exists():
                self._kill_processes()
        finally:
            log_directory.mkdir(parents=True)
            for path in self.directory.rglob("*.log"):
                shutil.copy(path, log_directory / "-".join(path.relative_to(self.directory).parts))
            shutil.rmtree(self.directory)

    def list_processes(self) -> dict[str, dict[str, Any]]:
        return {process["name"]: process for process in self.run_command("dev", "ps")}

    def inject_fault(self, fault: str, *arguments: object) -> None:
        self.run_command("dev", "fault", fault, *arguments)
        if fault in ("kill", "power-loss"):
            self._stopped_names.add(str(arguments[0]))
        elif fault == "restart":
            self._stopped_names.discard(str(arguments[0]))

    def inject_faults(self, fault: str, targets: list[str], *arguments: object) -> None:
        for target in targets:
            self.inject_fault(fault, target, *arguments)

    def kill_holders(self) -> None:
        """Until the next start(), the end of an agent disconnects its clients."""
        self.inject_faults("kill", self.holder_names)

    def cut_all_power(self) -> None:
        """Freezes all processes first, so that none reacts to the end of another."""
        names = list(self.list_processes())
        self.pause_processes(names)
        self.inject_faults("power-loss", names)

    def pause_processes(self, names: list[str]) -> None:
        """Like `dev fault pause`, but within microseconds of each other."""
        processes = self.list_processes()
        stop_processes(*(processes[name]["pid"] for name in names))

    def terminate_process(self, name: str) -> None:
        os.kill(self.list_processes()[name]["pid"], signal.SIGTERM)
        self._stopped_names.add(name)
        wait_until(lambda: not self.list_processes()[name]["running"], f"{name} exits on SIGTERM")

    def get_resident_bytes(self, name: str, field: str = "VmRSS") -> int:
        """`field` is "RssAnon" for the heap, "RssShmem" for write buffers, or "VmRSS" for all."""
        lines = Path(f"/proc/{self.list_processes()[name]['pid']}/status").read_text().splitlines()
        return next(int(line.split()[1]) * KIB for line in lines if line.startswith(f"{field}:"))

    def read_config(self) -> dict[str, Any]:
        return tomllib.loads(self.config_path.read_text())

    def get_local_buffer_directory(self) -> Path:
        return Path(self.read_config()["agent"]["buffer_directory"])

    def get_disk_path(self, disk_name: str) -> Path:
        return self.directory / f"{disk_name}.img"

    def get_disk(self, disk_name: str, state: str) -> Optional[dict[str, Any]]:
        disks = self.list_disks()
        return next((d for d in disks if (d["name"], d["state"]) == (disk_name, state)), None)

    def wait_for_disk(self, disk_name: str, state: str) -> dict[str, Any]:
        return wait_until(lambda: self.get_disk(disk_name, state), f"{disk_name} is {state}")

    def wait_for_redundancy(self) -> None:
        """Waits until every column has three active members on disks that are up."""

        def is_redundant() -> bool:
            try:
                return self.get_cluster_status()["degraded_column_count"] == 0
            except CommandError:
                return False

        wait_until(is_redundant, "degraded_column_count is 0", interval_seconds=0.2)

    def replace_disk(self, disk_name: str) -> None:
        """Declares the old id of a wiped and restarted disk lost, and waits for the repair."""
        old_disk = self.wait_for_disk(disk_name, "missing")
        self.run_command("disk", "declare-lost", old_disk["id"], "--yes")
        self.wait_for_redundancy()

    def attach_new_volume(self, name: str, size: object, *options: object) -> dict[str, Any]:
        self.run_command("volume", "create", name, "--size", size, *options)
        return self.run_command("volume", "attach", name)

    def detach_volume(self, name: str) -> None:
        """Detaches without force, once the agent has seen the last client disconnect."""
        wait_until(
            lambda: self.get_volume_status(name)["connection_count"] == 0, "no client is connected"
        )
        self.run_command("volume", "detach", name)

    def _kill_processes(self) -> None:
        processes = self.list_processes()
        crashed_names = {
            name for name, process in processes.items() if not process["running"]
        } - self._stopped_names
        try:
            # A power loss also deletes the write buffers, which are outside the directory.
            self.inject_faults("power-loss", self.agent_names)
        finally:
            for process in self.list_processes().values():
                if process["running"]:
                    os.kill(process["pid"], signal.SIGKILL)
            self.run_command("dev", "down")
        assert not crashed_names, f"processes exited without an injected fault: {crashed_names}"
