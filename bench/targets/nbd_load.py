"""Runs a Load with `firn bench`."""

import json
import os
import signal
import subprocess
import threading
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median
from tempfile import TemporaryFile

from targets.processes import BenchmarkError, Json, format_command
from targets.workloads import SEQUENTIAL_READS, Load


@dataclass(frozen=True)
class LoadGenerator:
    firn_path: Path
    duration_seconds: float
    open_loop_rate: float
    busy_poll: bool = False
    window_seconds: float = 0.5

    def build_command(self, uri: str, load: Load) -> list[str]:
        """The command has no limit of duration or bytes."""
        command = [
            str(self.firn_path), "--json", "bench", uri, f"--window={self.window_seconds}",
            f"--sizes={','.join(map(str, load.sizes))}", f"--alignment={load.get_alignment()}",
            f"--pattern={load.pattern}", f"--read-percent={load.read_percent}",
            f"--discard-percent={load.discard_percent}", f"--connections={load.connection_count}",
            f"--depth={load.depth}", f"--flush-interval={load.flush_interval}"]
        if load.is_open_loop:
            # open_loop_rate counts only the writes.
            rate = load.requests_per_second or self.open_loop_rate / (1 - load.read_percent / 100)
            command.append(f"--rate={rate}")
        if self.busy_poll:
            command.append("--busy-poll")
        return command

    def build_timed_command(self, uri: str, load: Load) -> list[str]:
        return [*self.build_command(uri, load), f"--duration={self.duration_seconds}"]

    def verify_export(self, uri: str, size_bytes: int) -> int:
        """Returns the checked bytes. Detects corrupt and misplaced sectors, but not stale ones."""
        report = run_bench([*self.build_command(uri, SEQUENTIAL_READS), f"--bytes={size_bytes}",
                            "--verify", "--expect-filled"])
        return int(report["verification"]["checked_bytes"])


class BenchProcess:
    """A running `firn bench`. Leaving the `with` block kills it if it still runs."""

    def __init__(self, command: list[str]) -> None:
        self._command = command
        self._messages: list[str] = []
        self._output = TemporaryFile()
        self._process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=self._output,
                                         stderr=subprocess.PIPE, text=True, start_new_session=True)
        assert self._process.stderr is not None
        self._message_stream = self._process.stderr

    def __enter__(self) -> "BenchProcess":
        return self

    def __exit__(self, *_: object) -> None:
        with self._process, self._output:
            self._kill_process_group()

    def wait_for_window_start(self) -> None:
        self._wait_for_message("load started")

    def wait_for_window_end(self, timeout_seconds: float = threading.TIMEOUT_MAX,
                            message: str = "load finished") -> bool:
        """Returns False, and kills the process, unless it prints `message` within the timeout."""
        timed_out = threading.Event()

        def abort_process() -> None:
            timed_out.set()
            self._kill_process_group()

        timer = threading.Timer(timeout_seconds, abort_process)
        timer.start()
        try:
            self._wait_for_message(message)
        except BenchmarkError:
            if not timed_out.is_set():
                raise
        finally:
            timer.cancel()
            timer.join()
        return not timed_out.is_set()

    def wait_for_report(self) -> Json:
        """Raises if a request or the verification failed."""
        self._messages += self._message_stream
        if self._process.wait() != 0:
            raise self._make_error()
        self._output.seek(0)
        report: Json = json.load(self._output)
        return report

    def _kill_process_group(self) -> None:
        """The group includes the sync command, which would keep the message stream open."""
        if self._process.returncode is None:
            with suppress(ProcessLookupError):
                os.killpg(self._process.pid, signal.SIGKILL)

    def _wait_for_message(self, message: str) -> None:
        for line in self._message_stream:
            if line.strip() == message:
                return
            self._messages.append(line)
        raise self._make_error()

    def _make_error(self) -> BenchmarkError:
        return BenchmarkError(f"{format_command(self._command)}: exit status "
                              f"{self._process.wait()}: {''.join(self._messages).strip()}")


def run_bench(command: list[str]) -> Json:
    with BenchProcess(command) as bench:
        return bench.wait_for_report()


def fill_export(firn_path: Path, uri: str, *options: str) -> None:
    run_bench([str(firn_path), "--json", "bench", uri, "--fill", *options])


def get_primary_metrics(load: Load) -> tuple[str, str]:
    """Returns the report keys that hold the rate and the latency of `load`."""
    if load.is_read:
        return "read", "read"
    # At a low rate, the wait for the later writes of a flush interval would hide all other latency.
    is_slow_interval = load.requests_per_second and load.flush_interval > 1
    return "write", "write_flush" if load.flush_interval and not is_slow_interval else "write"


def summarize_report(report: Json, load: Load) -> Json:
    rate_key, latency_key = get_primary_metrics(load)
    total = report["total"]
    latency = total.get(latency_key, total[rate_key])["latency_us"]
    summary = {
        "elapsed_seconds": report["elapsed_seconds"],
        "requests_per_second": total[rate_key]["per_second"],
        "megabytes_per_second": total[rate_key]["bytes_per_second"] / 1e6,
        "p50_ms": latency["p50"] / 1000,
        "p99.9_ms": latency["p99.9"] / 1000,
        "max_ms": latency["max"] / 1000,
        "client_cores": report["cpu_cores"],
    }
    if not load.is_read:
        summary["write_max_ms"] = total["write"]["latency_us"]["max"] / 1000
    if load.is_mixed:
        summary |= summarize_secondary_metric(report, "read")
    if load.discard_percent:
        summary |= summarize_secondary_metric(report, "discard")
    return summary


def combine_summaries(summaries: list[Json]) -> Json:
    """Of concurrent clients: adds rates and cores, and takes the worst of the other figures."""
    def combine_values(key: str) -> float:
        values = [summary[key] for summary in summaries if key in summary]
        if key.endswith(("per_second", "cores")):
            return float(sum(values))
        return float(median(values) if key == "p50_ms" else max(values))

    combined = {key: combine_values(key) for key in set().union(*summaries)}
    if len(summaries) > 1:
        rates = [summary["requests_per_second"] for summary in summaries]
        combined["least_share"] = min(rates) / mean(rates)
    return combined


def summarize_secondary_metric(report: Json, metric: str) -> Json:
    total = report["total"][metric]
    return {f"{metric}_requests_per_second": total["per_second"],
            f"{metric}_megabytes_per_second": total["bytes_per_second"] / 1e6,
            f"{metric}_p99.9_ms": total["latency_us"]["p99.9"] / 1000,
            f"{metric}_max_ms": total["latency_us"]["max"] / 1000}
