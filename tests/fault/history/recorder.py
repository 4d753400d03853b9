"""Records one session: attach, read the volume, then run requests, syncs and status samples."""

import contextlib
import secrets
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, Iterator, Optional

from fault.history.connection import RecordingConnection, get_time
from fault.history.layout import Layout
from fault.history.session import Request, SessionLog
from fault.history.workload import RequestGenerator, Workload
from support.command_line import Command, CommandError, CommandLine
from support.polling import TIMEOUT_SECONDS, wait_until

# While no reply arrives, probes are issued beyond the queue depth. Their issue times are lower
# bounds on the times of their acknowledgements, which the checks of P3 and P6 need.
_PROBE_INTERVAL_SECONDS = 0.1
_IN_FLIGHT_COUNT_MAX = 2048
# Requests that are still issued after the first error reply, for the check of P5.
_ERROR_COUNT_MAX = 200
_POLL_SECONDS = 0.004


class SessionRecorder:
    """Call attach(), connect(), optionally start_load(), and always stop()."""

    def __init__(
        self,
        firn: CommandLine,
        volume_name: str,
        directory: Path,
        durable_flush: bool,
        layout: Optional[Layout] = None,
        protocol: str = "nbd",
    ):
        self._protocol = protocol
        self._layout = layout
        self._firn = firn
        self._volume_name = volume_name
        self._log = SessionLog(directory / f"{get_time():.3f}-{secrets.token_hex(2)}.jsonl")
        self._log.append_event("session", start_time=get_time(), durable_flush=durable_flush)
        self._is_suspended = False
        self._next_request: Optional[Request] = None
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(3)
        self._futures: list[Future] = []
        self._commands: set[Command] = set()
        self._sync_lock = threading.RLock()
        # Protects the next two. A sync that overlaps an agent restart may close a second epoch.
        self._restart_lock = threading.Lock()
        self._is_syncing = False
        self._is_restarting = False
        self._connection: Optional[RecordingConnection] = None
        self.session = self._log.session
        self.attachment: dict[str, Any] = {}

    @property
    def connection(self) -> RecordingConnection:
        assert self._connection, "the session is not connected"
        return self._connection

    def attach(
        self, agent: Optional[str] = None, force: bool = False, source_id: Optional[str] = None
    ) -> None:
        """Raises CommandError if `firn volume attach` fails."""
        options = (["--agent", agent] if agent else []) + (["--force"] if force else [])
        options += ["--migrate-from", source_id] if source_id else []
        options += ["--protocol", self._protocol] if self._protocol != "nbd" else []
        self.attachment = self._run_volume_command("attach", *options)
        if source_id:
            self._log.append_event(
                "session", attachment_id=self.attachment["attachment_id"], source_id=source_id,
                generation=self.attachment["generation"] + 1, has_owned=False,
            )
            return
        self._log.append_event(
            "session",
            attach_time=get_time(),
            attachment_id=self.attachment["attachment_id"],
            generation=self.attachment["generation"],
            recovered_epoch=self.attachment.get("recovered_epoch"),
            recovered_attachment_id=self.attachment.get("recovered_attachment_id"),
        )

    def connect(self) -> None:
        """In a migration this is the switchover: the source must have no request in flight."""
        connect_time = get_time()
        self._connection = RecordingConnection(self.attachment["uri"], self._log, self._layout)
        image = self._connection.read_image()
        if self.session.source_id:
            self._log.append_event("session", image=image, attach_time=connect_time)
            return
        status = self._run_volume_command("status")
        if not self._describes_attachment(status):
            raise ConnectionError(f"attachment {self.session.attachment_id} has ended: {status}")
        self._log.append_event("session", image=image, initial_epoch=status["acknowledged_epoch"])

    def record_migration_outcome(self) -> bool:
        """Returns whether this attachment has owned the volume. The migration must have ended."""
        command = self._firn.start_command(
            "volume", "wait", self._volume_name, "--attachment", self.session.attachment_id,
            "--epoch", 0,
        )
        exit_status, _, stderr = command.wait_for_output()
        if exit_status != 0 and "has ended or never existed" not in stderr:
            raise CommandError(command, exit_status, stderr)
        self._log.append_event("session", has_owned=exit_status == 0)
        return exit_status == 0

    def start_load(self, workload: Workload, seed: int) -> None:
        self._futures = [
            self._executor.submit(self._issue_requests, workload, seed),
            self._executor.submit(self._sample_status, workload.status_interval_seconds),
            self._executor.submit(self._issue_syncs, workload.sync_interval_seconds),
        ]

    @contextlib.contextmanager
    def suspend_requests(self, next_request: Optional[Request] = None) -> Iterator[None]:
        """Starts no request or periodic sync inside the block, and `next_request` after it."""
        self._is_suspended = True
        try:
            yield
        finally:
            self._next_request = next_request
            self._is_suspended = False

    def is_running(self) -> bool:
        """Returns False once the connection has closed or the server refuses requests."""
        return bool(self._futures) and not self._futures[0].done()

    def wait_for_writes(self, write_count: int = 300) -> None:
        """Waits for `write_count` further acknowledged writes."""
        target_count = self.connection.acknowledged_write_count + write_count
        wait_until(
            lambda: self.connection.acknowledged_write_count >= target_count
            or not self.is_running(),
            f"{write_count} further writes are acknowledged",
            interval_seconds=0.01,
        )
        assert self.is_running(), f"session {self.session.name} ended: {self._futures[0].result()}"

    def wait_for_saved_writes(self, write_count: int = 300) -> None:
        """Proves that the attachment acknowledges writes and makes them durable."""
        self.wait_for_writes(write_count)
        self.sync_volume()

    def sync_volume(self) -> None:
        with self._sync_lock:
            self._log.append_event("sync", start_time=get_time())
            with self._restart_lock:
                self._is_syncing = True
                self._record_repeated_sync()
            try:
                result = self._run_volume_command(
                    "sync", "--attachment", self.session.attachment_id
                )
            finally:
                with self._restart_lock:
                    self._is_syncing = False
            self._log.append_event(
                "sync_result", end_time=get_time(), durable_epoch=result["durable_epoch"]
            )

    @contextlib.contextmanager
    def expect_agent_restart(self) -> Iterator[None]:
        """A `volume sync` that overlaps this block is repeated, and may close a second epoch."""
        with self._restart_lock:
            self._is_restarting = True
            self._record_repeated_sync()
        try:
            yield
        finally:
            with self._restart_lock:
                self._is_restarting = False

    def _record_repeated_sync(self) -> None:
        if self._is_syncing and self._is_restarting:
            self._log.append_event("repeated_flush", start_time=get_time())

    def cancel_commands(self) -> None:
        """Kills running and future `firn` commands, and ends the load. Thread-safe."""
        self._stop_event.set()
        for command in list(self._commands):
            command.kill()

    def stop_load(self) -> None:
        self.cancel_commands()
        self._executor.shutdown()

    def disconnect(self) -> None:
        self.stop_load()
        if self._connection:
            self._connection.close()
            self._connection = None

    def stop(self, wait_for_replies: bool = False) -> None:
        """Ends the load and closes the connection. Raises any exception of the load threads."""
        self.stop_load()
        try:
            if self._connection and wait_for_replies:
                self._connection.wait_for_replies()
        finally:
            self.disconnect()
            self._log.close()
        futures, self._futures = self._futures, []
        for future in futures:
            future.result()

    def _run_volume_command(self, verb: str, *options: object) -> Any:
        command = self._firn.start_command("volume", verb, self._volume_name, *options)
        self._commands.add(command)
        if self._stop_event.is_set():
            command.kill()
        try:
            return command.wait_for_result(TIMEOUT_SECONDS)
        finally:
            self._commands.remove(command)

    def _describes_attachment(self, status: dict[str, Any]) -> bool:
        return (
            status["state"] == "attached"
            and status["attachment_id"] == self.session.attachment_id
            and status.get("acknowledged_epoch") is not None
        )

    def _issue_requests(self, workload: Workload, seed: int) -> str:
        """Returns why the load ended."""
        connection = self.connection
        generator = RequestGenerator(workload, connection.sector_count, seed)
        if self.session.source_id:
            # A flush before the first write of a migration's destination would close no epoch.
            connection.issue_request(Request("write", 0, 1))
        start_time = next_issue_time = last_issue_time = get_time()
        while not self._stop_event.is_set():
            if not connection.is_open():
                return "the connection closed"
            if connection.error_count >= _ERROR_COUNT_MAX:
                return f"{connection.error_count} requests failed"
            now = get_time()
            burst_seconds = workload.queue_depth / workload.requests_per_second
            next_issue_time = max(next_issue_time, now - burst_seconds)
            if self._is_suspended or workload.is_idle(now - start_time):
                connection.poll_socket(_POLL_SECONDS)
            elif self._next_request:
                connection.issue_request(self._next_request)
                self._next_request = None
            elif connection.in_flight_count < workload.queue_depth and next_issue_time <= now:
                connection.issue_request(generator.generate_request())
                next_issue_time += 1 / workload.requests_per_second
                last_issue_time = now
            elif (
                workload.queue_depth <= connection.in_flight_count < _IN_FLIGHT_COUNT_MAX
                and now - last_issue_time > _PROBE_INTERVAL_SECONDS
            ):
                connection.issue_request(generator.generate_probe())
                last_issue_time = now
            else:
                connection.poll_socket(_POLL_SECONDS)
        return "stop() was called"

    def _sample_status(self, interval_seconds: float) -> None:
        while not self._stop_event.wait(interval_seconds):
            start_time = get_time()
            try:
                status = self._run_volume_command("status")
            except CommandError:
                continue
            if self._describes_attachment(status):
                names = ("acknowledged_epoch", "durable_epoch", "undurable_bytes")
                values = {name: status[name] for name in names}
                self._log.append_event(
                    "status", start_time=start_time, end_time=get_time(), **values
                )

    def _issue_syncs(self, interval_seconds: float) -> None:
        while not self._stop_event.wait(interval_seconds):
            try:
                with self._sync_lock:
                    if not self._is_suspended:
                        self.sync_volume()
            except CommandError:
                continue  # Logged as a sync without a result.
