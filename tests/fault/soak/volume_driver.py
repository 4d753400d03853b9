"""Runs random operations on one recorded volume, while another process injects faults.

Any command may fail or be killed, and is then repeated. It must succeed within a timeout.
"""

import contextlib
import itertools
import logging
import random
import shutil
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any, Callable, Optional, TypeVar

import nbd

from fault.history.checker import check_history
from fault.history.connection import RecordingConnection, get_time
from fault.history.layout import Layout
from fault.history.recorder import SessionRecorder
from fault.history.sectors import Runs
from fault.history.session import SessionLog, load_sessions
from fault.history.snapshots import Replacement, Snapshot, SnapshotHistory
from fault.history.workload import Workload
from support.command_line import CommandError, CommandLine

AGENT_NAMES = ("agent0", "agent1")
_TRANSIENT_ERRORS = (CommandError, ConnectionError, nbd.Error)
RETRY_TIMEOUT_SECONDS = 180
_SNAPSHOT_COUNT_MAX = 4
_KILL_PROBABILITY = 0.3
_PARTITION_SECONDS_MAX = 10

Value = TypeVar("Value")


def retry_until_success(action: Callable[[], Value]) -> Value:
    deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
    while True:
        try:
            return action()
        except _TRANSIENT_ERRORS as error:
            logging.info("retrying after: %s", str(error).partition("\n")[0])
            if time.monotonic() > deadline:
                raise TimeoutError(f"no success in {RETRY_TIMEOUT_SECONDS} s") from error
            time.sleep(0.5)


def add_counts(totals: Counter[str], counts: dict[str, Any]) -> None:
    for name, value in counts.items():
        totals[name] = max(totals[name], value) if name.endswith("_max") else totals[name] + value


class VolumeDriver:
    """The recorded volume is `name`, until the driver continues with a clone of it."""

    def __init__(
        self, firn: CommandLine, name: str, directory: Path, flush_mode: str, layout: Layout,
        workload: Workload, random_source: random.Random, counts: Counter[str],
    ):
        self._firn, self._directory, self._flush_mode = firn, directory, flush_mode
        self._layout, self._workload = layout, workload
        self._random, self._counts = random_source, counts
        self._names = (f"{name}-{index}" for index in itertools.count())
        self._name = next(self._names)
        self._window_count = (layout.window_count + 1) // 2
        self._recorder: Optional[SessionRecorder] = None
        self._stale_recorders: list[SessionRecorder] = []
        self._images: dict[str, Runs] = {}  # By snapshot name, oldest first.
        self._restored_name = ""  # The volume to which backups are applied.
        self._backup_base = ""  # The snapshot that it equals.
        self._history = SnapshotHistory()
        (directory / "history").mkdir(parents=True)

    def create_volume(self) -> None:
        size = self._layout.get_volume_bytes(self._window_count)
        self._run_command(
            "volume", "create", self._name, "--size", size, "--flush-mode", self._flush_mode
        )

    def run_random_operation(self) -> None:
        operation = self._random.choice([
            self.create_snapshot, self.create_snapshot, self.create_snapshot, self.verify_snapshot,
            self.roll_back, self.continue_with_clone, self.flatten_volume, self.back_up_snapshot,
            self.back_up_snapshot, self.resize_volume, self.migrate_volume, self.migrate_volume,
            self.migrate_volume, self.force_attach, self.set_rate_limits, self.detach_volume,
        ])
        self.ensure_load()
        if not self._images:
            operation = self.create_snapshot
        logging.info("%s %s", operation.__name__, self._name)
        operation()
        self._counts[operation.__name__] += 1
        self.ensure_load()

    def ensure_load(self) -> SessionRecorder:
        if not (self._recorder and self._recorder.is_running()):
            self.stop_sessions()
            self._start_load(retry_until_success(self._open_session))
        assert self._recorder
        return self._recorder

    def stop_sessions(self) -> None:
        recorders = self._stale_recorders + ([self._recorder] if self._recorder else [])
        self._stale_recorders, self._recorder = [], None
        for recorder in recorders:
            recorder.stop()

    def check_history(self) -> None:
        """Checks and deletes the history so far. The next one must start from its last image."""
        self.stop_sessions()
        recorder = retry_until_success(self._open_session)
        recorder.stop()
        self.detach_volume()
        directory = self._directory / "history"
        report = check_history(load_sessions([directory]), snapshot_history=self._history)
        shutil.rmtree(directory)
        directory.mkdir()
        assert recorder.session.image
        self._history = SnapshotHistory([], [Replacement(get_time(), recorder.session.image)])
        add_counts(self._counts, vars(report))

    def delete_volumes(self) -> None:
        self.detach_volume()
        for snapshot_name in self._images:
            self._detach_snapshot(snapshot_name)
        for name in filter(None, (self._name, self._restored_name)):
            self._run_command("volume", "delete", name, "--yes", accepted_error="not_found")

    def create_snapshot(self) -> None:
        session = self.ensure_load().session
        name = next(self._names)
        start_time = get_time()
        self._run_command("snapshot", "create", f"{self._name}@{name}", accepted_error="exists")
        end_time = get_time()
        self._images[name] = self._read_volume(f"{self._name}@{name}")
        # After the loss of the attachment, the snapshot may lack acknowledged writes.
        status = self._get_status()
        if (status["state"], status["attachment_id"]) == ("attached", session.attachment_id) and (
            status["acknowledged_epoch"] is not None
        ):
            snapshot = Snapshot(name, session.name, start_time, end_time, self._images[name])
            self._history.snapshots.append(snapshot)
        if len(self._images) > _SNAPSHOT_COUNT_MAX:
            name = self._random.choice([key for key in self._images if key != self._backup_base])
            self._detach_snapshot(name)
            self._run_command(
                "snapshot", "delete", f"{self._name}@{name}", "--yes", accepted_error="not_found"
            )
            del self._images[name]

    def verify_snapshot(self) -> None:
        name = self._choose_snapshot()
        is_unchanged = self._read_volume(f"{self._name}@{name}") == self._images[name]
        assert is_unchanged, f"the content of {self._name}@{name} has changed"

    def roll_back(self) -> None:
        name = self._choose_snapshot()
        self.detach_volume()
        self._run_command("snapshot", "rollback", f"{self._name}@{name}", "--yes")
        self._history.replacements.append(Replacement(get_time(), self._images[name]))

    def continue_with_clone(self) -> None:
        """Deletes the parent, so the clone may depend on a chain of deleted ancestors."""
        snapshot_name, clone_name = self._choose_snapshot(), next(self._names)
        self._run_command("volume", "clone", f"{self._name}@{snapshot_name}", clone_name)
        self.check_history()
        self.delete_volumes()
        self._history = SnapshotHistory([], [Replacement(get_time(), self._images[snapshot_name])])
        self._name, self._images, self._restored_name, self._backup_base = clone_name, {}, "", ""

    def flatten_volume(self) -> None:
        self._run_command("volume", "flatten", self._name)

    def back_up_snapshot(self) -> None:
        """Applies a full or incremental backup of the newest snapshot, and compares the result."""
        name, path = list(self._images)[-1], self._directory / "backup"
        if name == self._backup_base:
            return
        options = ["--since", self._backup_base] if self._backup_base else ["--format", "stream"]
        self._run_command("volume", "export", f"{self._name}@{name}", path, *options, "--yes")
        self._restored_name = self._restored_name or next(self._names)
        # An agent restart while `_read_volume` had attached the volume fails the base check.
        options = ["--assume-base"] if self._backup_base else []
        self._run_command(
            "volume", "import", path, self._restored_name, "--apply", "--yes", *options
        )
        self._backup_base = name
        is_equal = self._read_volume(self._restored_name) == self._images[name]
        assert is_equal, f"{self._restored_name} differs from its source {self._name}@{name}"
        self._run_command("volume", "detach", self._restored_name, "--force")

    def resize_volume(self) -> None:
        self._window_count = min(self._window_count + 3, self._layout.window_count)
        size = self._layout.get_volume_bytes(self._window_count)
        options = ["--reconnect"] if self._random.random() < 0.5 else []
        self._run_command("volume", "resize", self._name, "--size", size, *options)
        assert self._get_status()["size_bytes"] == size

    def set_rate_limits(self) -> None:
        rate = self._workload.requests_per_second
        limit = int(self._random.choice([0, 0, rate / 2, rate * 2]))
        self._run_command("volume", "set", self._name, "--iops-limit", limit)

    def detach_volume(self) -> None:
        self._run_command("volume", "detach", self._name, "--force")
        self.stop_sessions()

    def force_attach(self) -> None:
        """The load on the previous attachment continues until it is refused."""
        recorder = self.ensure_load()
        self._stale_recorders.append(recorder)
        self._recorder = None
        agent = self._get_other_agent(recorder)
        if self._random.random() < 0.5:  # Prevents the clean detach.
            with contextlib.suppress(CommandError):
                self._firn.run_command("dev", "fault", "partition", recorder.attachment["agent"])
        # Another driver may have partitioned `agent`, and wait for the partitioned one itself.
        timer = threading.Timer(_PARTITION_SECONDS_MAX, self._heal_partitions)
        timer.start()
        try:
            self._start_load(retry_until_success(lambda: self._open_session(agent)))
        finally:
            timer.cancel()
            timer.join()
            self._heal_partitions()

    def _heal_partitions(self) -> None:
        retry_until_success(lambda: self._firn.run_command("dev", "fault", "heal"))

    def migrate_volume(self) -> None:
        source = self.ensure_load()
        destination = self._create_recorder()
        with contextlib.suppress(*_TRANSIENT_ERRORS):
            destination.attach(self._get_other_agent(source), False, source.session.attachment_id)
            time.sleep(self._random.uniform(0, 1))
            source.stop(wait_for_replies=True)
            destination.connect()
            self._start_load(destination)
            time.sleep(self._random.uniform(0, 1.5))
        self._recorder = None
        source.stop()
        destination.disconnect()
        destination_id = destination.session.attachment_id
        retry_until_success(self._cancel_migration)
        if destination_id:
            retry_until_success(lambda: self._record_migration_outcome(destination))
        destination.stop()

    def _record_migration_outcome(self, destination: SessionRecorder) -> None:
        """`volume wait` answers for a lost attachment only after the next attach."""
        self._open_session().stop()
        destination.record_migration_outcome()

    def _cancel_migration(self) -> None:
        if incoming_id := self._get_status()["incoming_attachment_id"]:
            self._firn.run_command(
                "volume", "detach", self._name, "--force", "--attachment", incoming_id
            )

    def _get_other_agent(self, recorder: SessionRecorder) -> str:
        return AGENT_NAMES[1 - AGENT_NAMES.index(recorder.attachment["agent"])]

    def _choose_snapshot(self) -> str:
        return self._random.choice(list(self._images))

    def _get_status(self) -> dict[str, Any]:
        def get_full_status() -> dict[str, Any]:
            status = self._firn.get_volume_status(self._name)
            if "size_bytes" not in status:
                raise ConnectionError("the status is from the local agent, because etcd is down")
            return status

        return retry_until_success(get_full_status)

    def _create_recorder(self) -> SessionRecorder:
        is_durable = self._flush_mode == "durable"
        return SessionRecorder(
            self._firn, self._name, self._directory / "history", is_durable, self._layout
        )

    def _open_session(self, forced_agent: Optional[str] = None) -> SessionRecorder:
        self._cancel_migration()
        agent = forced_agent or self._get_status()["agent"] or self._random.choice(AGENT_NAMES)
        recorder = self._create_recorder()
        try:
            recorder.attach(agent, force=bool(forced_agent))
            recorder.connect()
        except BaseException:
            recorder.stop()
            raise
        return recorder

    def _start_load(self, recorder: SessionRecorder) -> None:
        self._recorder = recorder
        recorder.start_load(self._workload, self._random.getrandbits(32))

    def _detach_snapshot(self, name: str) -> None:
        self._run_command("volume", "detach", f"{self._name}@{name}", "--force")

    def _read_volume(self, name: str) -> Runs:
        """Leaves `name` attached, so that the next read of a snapshot starts from an old view."""
        agent = self._random.choice(AGENT_NAMES)

        def read_image() -> Runs:
            attachment = self._firn.run_command(
                "volume", "attach", name, "--agent", agent, "--max-connections", 4
            )
            path = self._directory / "read.jsonl"
            path.unlink(missing_ok=True)
            with contextlib.closing(SessionLog(path)) as log, contextlib.closing(
                RecordingConnection(attachment["uri"], log, self._layout)
            ) as connection:
                return connection.read_image()

        return retry_until_success(read_image)

    def _run_command(self, *arguments: object, accepted_error: Optional[str] = None) -> None:
        """Repeats the command until it succeeds, sometimes after killing a first attempt."""
        if self._random.random() < _KILL_PROBABILITY:
            command = self._firn.start_command(*arguments)
            time.sleep(0.01 * 2 ** self._random.uniform(0, 5))
            self._counts["killed_command_count"] += command.is_running()
            command.kill()
            logging.info("`%s` ended with status %s", command.text, command.wait_for_output()[0])

        def run_once() -> None:
            try:
                self._firn.run_command(*arguments)
            except CommandError as error:
                if not accepted_error or accepted_error not in error.output:
                    raise

        retry_until_success(run_once)
