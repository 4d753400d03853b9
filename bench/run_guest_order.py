#!/usr/bin/python3
"""Measures a guest with two volumes. Prints one JSON line per result.

See docs/internals/architecture.md.
"""

import json
import os
import shutil
import tempfile
import time
from argparse import ArgumentParser
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Optional

import nbd

from targets.applications import Pgbench, repeat_commit
from targets.firn_cluster import format_setting_options
from targets.mounts import Mounter
from targets.processes import run_command

BLOCK = b"x" * 8192
BLOCK_COUNT = 4096
SYSTEM_INTERVAL = 100  # The commits between two flushes of the system disk.
SERVER_COUNT = 3

Step = Callable[[int], None]


def print_result(name: str, rate: float) -> None:
    print(json.dumps({"name": name, "per_second": round(rate)}), flush=True)


def write_block(handle: nbd.NBD, index: int) -> None:
    handle.pwrite(BLOCK, index % BLOCK_COUNT * len(BLOCK))


def commit_block(handle: nbd.NBD, index: int) -> None:
    write_block(handle, index)
    handle.flush()


def measure_rate(step: Step, background_step: Optional[Step], seconds: float) -> float:
    with ThreadPoolExecutor(1) as executor:
        background = background_step and executor.submit(repeat_commit, background_step, seconds)
        rate = len(repeat_commit(step, seconds)) / seconds
        if background:
            background.result()
    return rate


def measure_commits(uris: list[str], seconds: float) -> None:
    log, other = nbd.NBD(), nbd.NBD()
    log.connect_uri(uris[0])
    other.connect_uri(uris[1])

    def write_other(index: int) -> None:
        write_block(other, index)

    def make_commit(work_seconds: float, other_interval: int = 0) -> Step:
        def commit(index: int) -> None:
            commit_block(log, index)
            if other_interval and index % other_interval == 0:
                commit_block(other, index)
            time.sleep(work_seconds)

        return commit

    measure_rate(make_commit(0), None, 1)  # Warms up.
    print_result("writes", measure_rate(write_other, None, seconds))
    for work_ms in (1, 0):
        workloads = {
            "commits": (make_commit(work_ms / 1000), None),
            "commits with a system disk": (make_commit(work_ms / 1000, SYSTEM_INTERVAL), None),
            "commits on both volumes": (make_commit(work_ms / 1000, 1), None),
            "writes beside commits": (write_other, make_commit(work_ms / 1000)),
        }
        for name, steps in workloads.items():
            time.sleep(1)  # The previous workload's writes are saved.
            print_result(f"{name}, {work_ms} ms apart", measure_rate(*steps, seconds))
    log.shutdown()
    other.shutdown()


def measure_postgres(uris: list[str], directory: Path, seconds: float) -> None:
    """Each volume has an nbdfuse process, and those count as one guest."""
    with ExitStack() as stack:
        mount_directories = []
        for index, uri in enumerate(uris):
            mounter = Mounter(directory / f"volume{index}", directory)
            mounter.directory.mkdir()
            mounter.create_file_system(uri)
            device = stack.enter_context(mounter.attach_device(uri))
            mount_directories.append(stack.enter_context(mounter.mount_device(device)))
        database_directory, wal_directory = mount_directories
        pgbench = Pgbench()
        pgbench.prepare_directory(database_directory)
        # Checkpoints then write to the data volume throughout the run.
        (database_directory / "data/postgresql.auto.conf").write_text("max_wal_size = 64MB\n")
        for name in ("pgbench on one volume", "pgbench with WAL and data apart"):
            if "apart" in name:
                wal_path = database_directory / "data/pg_wal"
                run_command(["mv", wal_path, wal_directory])
                wal_path.symlink_to(wal_directory / "pg_wal")
            run_command(["sync", "--file-system", *mount_directories])
            commits = pgbench.run_commits(database_directory, seconds)
            print_result(name, len(commits.latencies_seconds) / commits.elapsed_seconds)


def main() -> None:
    parser = ArgumentParser(description=__doc__)
    parser.add_argument("--firn", type=Path, default=Path("build/release/firn"))
    parser.add_argument("--delay-ms", type=int, default=5, help="Added to every disk operation")
    parser.add_argument("--seconds", type=float, default=3, help="Of each NBD workload")
    parser.add_argument("--pgbench-seconds", type=float, default=10, help="Needs root; 0 skips it")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(tempfile.mkdtemp())
        stack.callback(shutil.rmtree, directory)
        directory.chmod(0o755)
        os.environ["FIRN_CONFIG"] = str(directory / "firn/firn.toml")
        run_command([arguments.firn, "dev", "up", "--dir", directory / "firn",
                     f"--servers={SERVER_COUNT}", "--disks-per-server=1", "--disk-size=64G",
                     *format_setting_options()])
        stack.callback(run_command, [arguments.firn, "dev", "down"])
        uris = []
        for name in ("first", "second"):
            run_command([arguments.firn, "volume", "create", name, "--size=2G"])
            attachment = run_command([arguments.firn, "--json", "volume", "attach", name])
            uris.append(json.loads(attachment)["uri"])
        for index in range(SERVER_COUNT):
            run_command([arguments.firn, "dev", "fault", "slow", f"server{index}/disk0",
                         f"--delay-ms={arguments.delay_ms}"])
        measure_commits(uris, arguments.seconds)
        if arguments.pgbench_seconds:
            measure_postgres(uris, directory, arguments.pgbench_seconds)


if __name__ == "__main__":
    main()
