"""A volume of a development cluster whose every connection is recorded and checked."""

from pathlib import Path
from typing import Optional

from fault.history.checker import Report, check_history
from fault.history.recorder import SessionRecorder
from fault.history.session import load_sessions
from fault.history.workload import Workload
from support.dev_cluster import DevCluster
from support.polling import wait_until


class RecordedVolume:
    def __init__(
        self,
        cluster: DevCluster,
        name: str,
        history_directory: Path,
        seed: int,
        flush_mode: str = "fast",
        size: str = "96M",
        workload: Workload = Workload(),
    ):
        self.name = name
        self.report = Report()
        self._cluster = cluster
        self._history_directory = history_directory
        self._seed = seed
        self._durable_flush = flush_mode == "durable"
        self._workload = workload
        self._recorders: list[SessionRecorder] = []
        history_directory.mkdir()
        cluster.run_command("volume", "create", name, "--size", size, "--flush-mode", flush_mode)

    def create_recorder(self) -> SessionRecorder:
        recorder = SessionRecorder(
            self._cluster, self.name, self._history_directory, self._durable_flush
        )
        self._recorders.append(recorder)
        return recorder

    def open_session(self, agent: Optional[str] = None, force: bool = False) -> SessionRecorder:
        """Attaches, connects and reads the volume. Earlier sessions continue."""
        recorder = self.create_recorder()
        recorder.attach(agent, force)
        wait_until(lambda: self.get_status()["connection_count"] == 0, "no client is connected")
        recorder.connect()
        return recorder

    def start_load(self, agent: Optional[str] = None, force: bool = False) -> SessionRecorder:
        """Opens a session, and returns once its load is being acknowledged."""
        recorder = self.open_session(agent, force)
        self.start_requests(recorder)
        recorder.wait_for_writes(50)
        return recorder

    def start_requests(self, recorder: SessionRecorder) -> None:
        recorder.start_load(self._workload, self._seed + len(self._recorders))

    def get_status(self) -> dict:
        return self._cluster.get_volume_status(self.name)

    def stop_sessions(self) -> None:
        for recorder in self._recorders:
            recorder.stop()

    def check_history(self, agent: Optional[str] = None, force: bool = False) -> Report:
        """Stops all loads, reads the volume in a final session and checks the whole history."""
        self.stop_sessions()
        self.open_session(agent, force).stop()
        self.report = check_history(load_sessions([self._history_directory]))
        assert self.report.acknowledged_write_count > 0
        return self.report

    def check_history_after_power_loss(self, agent: str = "agent0") -> Report:
        """Checks what the disks hold, since the agent loses its buffer and block map."""
        self._cluster.inject_fault("power-loss", agent)
        self.stop_sessions()
        self._cluster.inject_fault("restart", agent)
        return self.check_history(agent)
