#!/usr/bin/python3
"""Measures a guest with two volumes. Prints one JSON line per result. See docs/guarantees.md."""

import json
import os
import tempfile
import threading
import time
from argparse import ArgumentParser
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import nbd

from targets.processes import run_command

BLOCK = b"x" * 8192
BLOCK_COUNT = 4096
CHECKPOINT_PAGE_COUNT = 64

Step = Callable[[int], None]


def write_block(handle: nbd.NBD, index: int) -> None:
    handle.pwrite(BLOCK, index % BLOCK_COUNT * len(BLOCK))


def commit_block(handle: nbd.NBD, index: int) -> None:
    write_block(handle, index)
    handle.flush()


def measure_rate(step: Step, background_step: Step | None, seconds: float) -> int:
    """Repeats both steps, each in a thread, and returns the rate of `step`."""
    deadline = time.monotonic() + seconds

    def repeat_step(function: Step) -> int:
        count = 0
        while time.monotonic() < deadline:
            function(count)
            count += 1
        return count

    thread = threading.Thread(target=repeat_step, args=[background_step])
    if background_step:
        thread.start()
    rate = round(repeat_step(step) / seconds)
    if background_step:
        thread.join()
    return rate


def list_workloads(log: nbd.NBD, other: nbd.NBD) -> dict[str, tuple[Step, Step | None]]:
    def commit_log(index: int) -> None:
        commit_block(log, index)

    def commit_with_system_disk(index: int) -> None:
        commit_block(log, index)
        if index % 100 == 0:
            commit_block(other, index)

    def commit_both(index: int) -> None:
        commit_block(log, index)
        commit_block(other, index)

    def write_checkpoint(index: int) -> None:
        """Like a database, writes a batch of pages and flushes it, ten times per second."""
        for page_index in range(CHECKPOINT_PAGE_COUNT):
            other.aio_pwrite(BLOCK, (index + page_index) % BLOCK_COUNT * len(BLOCK), lambda _: 1)
        while other.aio_in_flight():
            other.poll(-1)
        other.flush()
        time.sleep(0.1)

    def write_other(index: int) -> None:
        write_block(other, index)

    return {
        "commits_on_one_volume": (commit_log, None),
        "commits_with_a_system_disk": (commit_with_system_disk, None),
        "commits_beside_checkpoints": (commit_log, write_checkpoint),
        "commits_on_both_volumes": (commit_both, None),
        "writes_on_one_volume": (write_other, None),
        "writes_beside_commits": (write_other, commit_log),
    }


def main() -> None:
    parser = ArgumentParser(description=__doc__)
    parser.add_argument("--firn", type=Path, default=Path("build/release/firn"))
    parser.add_argument("--delay-ms", type=int, default=5, help="Added to every disk operation")
    parser.add_argument("--seconds", type=float, default=3, help="Of each workload")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "firn"
        os.environ["FIRN_CONFIG"] = str(directory / "firn.toml")
        run_command([arguments.firn, "dev", "up", "--dir", directory, "--servers=3",
                     "--disks-per-server=1", "--disk-size=16G"])
        stack.callback(run_command, [arguments.firn, "dev", "down"])
        handles = [nbd.NBD(), nbd.NBD()]
        for name, handle in zip(("log", "other"), handles):
            run_command([arguments.firn, "volume", "create", name, "--size=64M"])
            attachment = run_command([arguments.firn, "--json", "volume", "attach", name])
            handle.connect_uri(json.loads(attachment)["uri"])
            stack.callback(handle.shutdown)
        for index in range(3):
            run_command([arguments.firn, "dev", "fault", "slow", f"server{index}/disk0",
                         f"--delay-ms={arguments.delay_ms}"])
        workloads = list_workloads(*handles)
        measure_rate(*workloads["commits_on_both_volumes"], 1)  # Warms up.
        for name, steps in workloads.items():
            rate = measure_rate(*steps, arguments.seconds)
            print(json.dumps({"name": name, "per_second": rate}), flush=True)


if __name__ == "__main__":
    main()
