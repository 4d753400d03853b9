#!/usr/bin/python3
"""Measures the I/O pause of a live migration, on the loopback network. See docs/migration.md."""

import argparse
import json
import os
import random
import time
from contextlib import ExitStack
from pathlib import Path

import nbd

from targets.arguments import parse_path
from targets.firn_cluster import VOLUME_NAME, FirnCluster
from targets.processes import Json, run_command
from targets.session import create_data_directory, log_progress
from targets.workloads import GIB, KIB

BLOCK_BYTES = 4 * KIB
SAMPLE_COUNT = 200


def write_randomly(arguments: argparse.Namespace, uri: str, size_bytes: int) -> None:
    run_command([arguments.firn, "bench", uri, f"--sizes={arguments.write_size}",
                 f"--bytes={size_bytes}", "--duration=1h"], timeout_seconds=3600)


def measure_migration(cluster: FirnCluster, arguments: argparse.Namespace,
                      source: Json) -> tuple[Json, Json]:
    """Takes the steps that QEMU takes. Returns the new attachment and the measurement."""
    agent = "agent1" if source["agent"] == "agent0" else "agent0"
    destination = cluster.run_firn("volume", "attach", VOLUME_NAME, f"--agent={agent}",
                                   f"--migrate-from={source['attachment_id']}")
    destination_handle, source_handle = nbd.NBD(), nbd.NBD()
    destination_handle.connect_uri(destination["uri"])
    destination_handle.pread(512, 0)
    time.sleep(arguments.preload_seconds)
    write_randomly(arguments, source["uri"], int(arguments.recent_gib * GIB))
    source_handle.connect_uri(source["uri"])
    offsets = random.sample(range(0, cluster.volume_bytes, BLOCK_BYTES), SAMPLE_COUNT)
    blocks = {offset: os.urandom(BLOCK_BYTES) for offset in offsets}
    for offset in offsets[1:]:
        source_handle.pwrite(blocks[offset], offset)

    start_time = time.monotonic()
    source_handle.flush()
    destination_handle.pwrite(blocks[offsets[0]], offsets[0])
    pause_seconds = time.monotonic() - start_time
    read_seconds = []
    for offset, block in blocks.items():
        start_time = time.monotonic()
        if destination_handle.pread(BLOCK_BYTES, offset) != block:
            raise AssertionError(f"the destination returned wrong data at offset={offset}")
        read_seconds.append(time.monotonic() - start_time)
    source_handle.shutdown()
    destination_handle.shutdown()
    return destination, {"pause_ms": round(1000 * pause_seconds, 1),
                         "longest_read_ms": round(1000 * max(read_seconds), 1)}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--firn", type=parse_path, default="build/release/firn")
    add("--data-directory", type=parse_path, default="/dev/shm")
    add("--volume-gib", type=int, default=466)
    add("--written-gib", type=float, default=8, help="random writes before the first migration")
    add("--recent-gib", type=float, default=0.4, help="random writes just before each switchover")
    add("--write-size", default="4K")
    add("--extent-blocks", type=int, default=16, help="small extents give the extent table the "
        "size that it has in a full volume")
    add("--preload-seconds", type=float, default=2)
    add("--repeats", type=int, default=4)
    add("--pause-server", action="store_true", help="stop one server before the last migration")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    raw_bytes = int(5 * GIB * (arguments.written_gib + arguments.repeats * arguments.recent_gib))
    with ExitStack() as stack:
        directory: Path = create_data_directory(stack, arguments.data_directory, raw_bytes)
        cluster = FirnCluster(arguments.firn, directory, arguments.volume_gib * GIB)
        stack.callback(cluster.run_firn, "dev", "down")
        run_command([arguments.firn, "dev", "up", "--dir", directory, "--agents=2", "--servers=16",
                     "--disks-per-server=8", f"--disk-size={raw_bytes // 32 + GIB}", "--no-faults",
                     f"--set=server.extent_blocks={arguments.extent_blocks}"])
        cluster.run_firn("volume", "create", VOLUME_NAME, f"--size={cluster.volume_bytes}")
        attachment = cluster.run_firn("volume", "attach", VOLUME_NAME)
        write_randomly(arguments, attachment["uri"], int(arguments.written_gib * GIB))
        status = cluster.get_volume_status()
        log_progress(f"stored_bytes={status['stored_bytes']} "
                     f"map_memory_bytes={status['map_memory_bytes']}")
        for repeat in range(1, arguments.repeats + 1):
            is_paused = arguments.pause_server and repeat == arguments.repeats
            if is_paused:
                cluster.run_firn("dev", "fault", "pause", "server1")
                stack.callback(cluster.run_firn, "dev", "fault", "resume", "server1")
            attachment, measurement = measure_migration(cluster, arguments, attachment)
            print(json.dumps(measurement | {"server_paused": is_paused}), flush=True)
        if os.environ.get("LOGS"):
            os.system(f"grep -rh 'handed\\|serving\\|preloaded\\|TIME' {directory} --include='agent*.log' | sort")


if __name__ == "__main__":
    main()
