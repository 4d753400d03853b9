"""The systems that Firn is compared with: null back ends, any fio engine, and the disk."""

import json
import resource
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from statistics import mean
from tempfile import NamedTemporaryFile
from urllib.parse import quote

from targets.nbd_load import BenchProcess, LoadGenerator, combine_summaries, summarize_report
from targets.processes import (COMMAND_TIMEOUT_SECONDS, Json, ProcessGroupMeter, run_command,
                               run_daemon, wait_until)
from targets.workloads import Frontend, Load, Workload

FILL_TIMEOUT_SECONDS = 3600
REPLICA_COUNT = 3
SEQUENTIAL_WRITE_ARGUMENTS = ["--rw=write", "--bs=1M", "--iodepth=32"]


@dataclass(frozen=True)
class NullSystem:
    """Discards writes, so it shows what the front end and the machine cost by themselves."""

    uris: list[str]  # One per volume.
    pid: int
    generator: LoadGenerator

    def measure_workload(self, workload: Workload) -> Json:
        meter = ProcessGroupMeter([self.pid])
        with ExitStack() as stack:
            benches = [stack.enter_context(
                BenchProcess(self.generator.build_timed_command(uri, workload.load)))
                for uri in self.uris[:len(workload.volume_indexes)]]
            reports = [bench.wait_for_report() for bench in benches]
        summary = combine_summaries([summarize_report(report, workload.load) for report in reports])
        summary["cores"] = meter.measure_cpu_seconds() / summary["elapsed_seconds"]
        return {"summary": summary} | ({"report": reports[0]} if len(reports) == 1 else {})


def format_unix_uri(socket_path: Path) -> str:
    return f"nbd+unix:///?socket={quote(str(socket_path))}"


@contextmanager
def run_nbd_server(socket_path: Path, nbdkit_arguments: list[str],
                   log_directory: Path) -> Iterator[tuple[str, int]]:
    """Runs nbdkit, and yields its URI and pid."""
    pid_path = socket_path.with_suffix(".pid")
    for path in (socket_path, pid_path):
        path.unlink(missing_ok=True)
    with run_daemon(["nbdkit", "--foreground", "--unix", socket_path, "--pidfile", pid_path,
                     *nbdkit_arguments], log_directory / "nbdkit.log") as pid:
        wait_until(pid_path.exists, f"nbdkit to listen on {socket_path}", 10)
        yield format_unix_uri(socket_path), pid


@contextmanager
def run_null_server(frontend: Frontend, directory: Path, volume_count: int, volume_bytes: int,
                    log_directory: Path) -> Iterator[tuple[list[str], int]]:
    """Yields a URI per volume, and the pid of their server."""
    if frontend is Frontend.NBD:
        with run_nbd_server(directory / "nbdkit.sock", ["--threads=1", "null", str(volume_bytes)],
                            log_directory) as (uri, pid):
            yield [uri] * volume_count, pid
        return
    pid_path = directory / "null.pid"
    socket_paths = [str(directory / f"null{index}.sock") for index in range(volume_count)]
    command = ["qemu-storage-daemon", "--pidfile", str(pid_path), "--object", "iothread,id=thread"]
    for index, path in enumerate(socket_paths):
        command += ["--blockdev", f"null-co,node-name=null{index},size={volume_bytes}", "--export",
                    f"vhost-user-blk,id=export{index},node-name=null{index},writable=on,"
                    f"iothread=thread,addr.type=unix,addr.path={path.replace(',', ',,')}"]
    with run_daemon(command, log_directory / "qemu-storage-daemon.log") as pid:
        wait_until(pid_path.exists, "qemu-storage-daemon to listen", 10)
        yield [f"vhost-user-blk:///?socket={quote(path)}" for path in socket_paths], pid


def build_fio_arguments(load: Load) -> list[str]:
    """fio sends extra flushes above depth 1, so such loads flush only at the end."""
    direction = "rw" if load.is_mixed else "read" if load.is_read else "write"
    share_percent = 100 // len(load.sizes)
    # fio assigns the remaining share to an entry without a percentage.
    shares = [*(f"{size}/{share_percent}" for size in load.sizes[:-1]), f"{load.sizes[-1]}/"]
    arguments = [f"--bssplit={':'.join(shares)}", f"--iodepth={load.depth}"]
    if direction == "rw":
        arguments.append(f"--rwmixread={load.read_percent}")
    if load.pattern == "sequential":
        arguments.append(f"--rw={direction}")
    else:
        arguments += [f"--rw=rand{direction}", f"--blockalign={load.get_alignment()}",
                      "--norandommap", "--randrepeat=0"]
    # fio would convert --rate_iops to bytes with the smallest size.
    if byte_rate := round(load.requests_per_second * mean(load.sizes)):
        read_byte_rate = round(byte_rate * load.read_percent / 100)
        arguments.append(f"--rate={read_byte_rate},{byte_rate - read_byte_rate}")
    if load.depth == 1:
        arguments.append(f"--fsync={load.flush_interval}")
    return arguments


def build_duration_arguments(duration_seconds: float) -> list[str]:
    return ["--time_based", f"--runtime={round(1000 * duration_seconds)}ms"]


def run_fio(command: list[str], jobs: list[list[str]], size_bytes: int,
            timeout_seconds: float) -> list[Json]:
    """The options in `command` apply to all `jobs`. Returns the result of each job."""
    job_arguments = [argument for index, job in enumerate(jobs)
                     for argument in (f"--name=job{index}", *job)]
    with NamedTemporaryFile("r") as output:
        run_command([*command, f"--size={size_bytes}", "--refill_buffers", "--end_fsync=1",
                     "--lat_percentiles=1", "--output-format=json", f"--output={output.name}",
                     *job_arguments], timeout_seconds)
        text = output.read()
    # fio writes its notices before the JSON document.
    results: list[Json] = json.loads(text[text.index("{"):])["jobs"]
    return results


def summarize_fio_totals(totals: Json) -> Json:
    return {
        "elapsed_seconds": totals["runtime"] / 1000,
        "requests_per_second": totals["iops"],
        "megabytes_per_second": totals["bw_bytes"] / 1e6,
        "p50_ms": totals["lat_ns"]["percentile"]["50.000000"] / 1e6,
        "p99.9_ms": totals["lat_ns"]["percentile"]["99.900000"] / 1e6,
        "max_ms": totals["lat_ns"]["max"] / 1e6,
    }


def summarize_fio_job(job: Json, load: Load) -> Json:
    summary = summarize_fio_totals(job["read" if load.is_read else "write"])
    if load.is_mixed:
        reads = summarize_fio_totals(job["read"])
        summary |= {f"read_{key}": reads[key]
                    for key in ("requests_per_second", "p99.9_ms", "max_ms")}
    return summary


def get_children_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


@dataclass(frozen=True)
class FioSystem:
    """`command` starts fio, and each of `jobs` selects a volume. `pids` are the peer's servers."""

    name: str
    command: list[str]
    jobs: list[list[str]]
    pids: list[int]
    volume_bytes: int
    duration_seconds: float

    def fill_volume(self) -> None:
        self._run_fio(SEQUENTIAL_WRITE_ARGUMENTS, FILL_TIMEOUT_SECONDS)

    def supports_workload(self, workload: Workload) -> bool:
        return workload.compares_fio_peers

    def measure_workload(self, workload: Workload) -> Json:
        meter = ProcessGroupMeter(self.pids)
        start_cpu_seconds = get_children_cpu_seconds()
        jobs = self._run_fio([*build_fio_arguments(workload.load),
                              *build_duration_arguments(self.duration_seconds)],
                             self.duration_seconds + COMMAND_TIMEOUT_SECONDS)
        summary = combine_summaries([summarize_fio_job(job, workload.load) for job in jobs])
        elapsed_seconds = summary["elapsed_seconds"]
        summary |= {
            "cores": meter.measure_cpu_seconds() / elapsed_seconds,
            "client_cores": (get_children_cpu_seconds() - start_cpu_seconds) / elapsed_seconds,
        }
        return {"summary": summary, "fio_jobs": jobs}

    def _run_fio(self, arguments: list[str], timeout_seconds: float) -> list[Json]:
        return run_fio([*self.command, *arguments], self.jobs, self.volume_bytes, timeout_seconds)


@dataclass(frozen=True)
class RawDiskSystem:
    """Writes sequentially to a file beside Firn's disks.

    Its rate is that of a store that writes each request three times and nothing else.
    """

    path: Path
    file_bytes: int
    duration_seconds: float
    name: str = "raw-disk"

    def fill_volume(self) -> None:
        self._write_file([], FILL_TIMEOUT_SECONDS)

    def supports_workload(self, workload: Workload) -> bool:
        return workload.compares_raw_disk

    def measure_workload(self, workload: Workload) -> Json:
        job = self._write_file(build_duration_arguments(self.duration_seconds),
                               self.duration_seconds + COMMAND_TIMEOUT_SECONDS)
        summary = summarize_fio_totals(job["write"])
        summary["requests_per_second"] = (
            job["write"]["bw_bytes"] / REPLICA_COUNT / mean(workload.load.sizes))
        return {"summary": summary, "fio_jobs": [job]}

    def _write_file(self, arguments: list[str], timeout_seconds: float) -> Json:
        # fio reads a colon as a separator of file names.
        filename = str(self.path).replace(":", "\\:")
        # Like Firn's, fio's buffers are huge pages. Small pages can lower a disk's bandwidth.
        return run_fio(["env", "GLIBC_TUNABLES=glibc.malloc.hugetlb=1", "fio", "--direct=1",
                        "--ioengine=io_uring", *SEQUENTIAL_WRITE_ARGUMENTS, *arguments],
                       [[f"--filename={filename}"]], self.file_bytes, timeout_seconds)[0]
