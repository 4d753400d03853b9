#!/usr/bin/python3
"""Times the I/O pause of migrations of a volume with a full-size map. See docs/migration.md."""

import argparse
import json
import os
import random
import time
from contextlib import ExitStack
from pathlib import Path

import nbd

from targets.firn_cluster import VOLUME_NAME, FirnCluster, format_setting_options
from targets.processes import BenchmarkError, Json, run_command, wait_until
from targets.session import create_data_directory
from targets.workloads import GIB, KIB

BLOCK_BYTES = 4 * KIB
SAMPLE_COUNT = 200
TIMEOUT_SECONDS = 300
# Nothing is cleaned, because the synthetic fragments have no data.
SETTINGS = ("agent.busy_space_ratio=100", "agent.idle_space_ratio=100")


def measure_migration(cluster: FirnCluster, arguments: argparse.Namespace,
                      source: Json) -> tuple[Json, Json]:
    """Takes the steps that QEMU takes. Returns the new attachment and the measurement."""
    wait_until(lambda: not cluster.get_volume_status()["map_counting"], "the map", TIMEOUT_SECONDS)
    agent = "agent1" if source["agent"] == "agent0" else "agent0"
    destination = cluster.run_firn("volume", "attach", VOLUME_NAME, f"--agent={agent}",
                                   f"--migrate-from={source['attachment_id']}")
    destination_handle, source_handle = nbd.NBD(), nbd.NBD()
    destination_handle.connect_uri(destination["uri"])
    run_command([arguments.build_directory / "firn", "bench", source["uri"],
                 f"--rate={arguments.rate}", f"--duration={arguments.copy_seconds}"])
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
            raise BenchmarkError(f"the destination returned wrong data at offset={offset}")
        read_seconds.append(time.monotonic() - start_time)
    source_handle.shutdown()
    destination_handle.shutdown()
    return destination, {"pause_ms": round(1000 * pause_seconds),
                         "longest_read_ms": round(1000 * max(read_seconds), 1)}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--build-directory", type=Path, default=Path(__file__).parent.parent / "build/release")
    add("--data-directory", type=Path, default=Path("/dev/shm"))
    add("--volume-gib", type=int, default=466)
    add("--rate", type=int, default=5000, help="random writes per second on the source")
    add("--copy-seconds", type=float, default=4, help="how long QEMU would copy memory")
    add("--repeats", type=int, default=4)
    add("--pause-server", action="store_true", help="stop one server before the last migration")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    firn_path = arguments.build_directory / "firn"
    written_bytes = arguments.repeats * arguments.rate * arguments.copy_seconds * 40 * KIB
    with ExitStack() as stack:
        directory = create_data_directory(stack, arguments.data_directory,
                                          int(3 * written_bytes) + 4 * GIB)
        cluster = FirnCluster(firn_path, directory, arguments.volume_gib * GIB)
        stack.callback(cluster.run_firn, "dev", "down")
        run_command([firn_path, "dev", "up", "--dir", directory, "--agents=2", "--servers=16",
                     "--disks-per-server=8", "--disk-size=256G", "--no-faults",
                     *format_setting_options(SETTINGS)])
        cluster.run_firn("volume", "create", VOLUME_NAME, f"--size={cluster.volume_bytes}")
        run_command([arguments.build_directory / "firn_synthetic_map", VOLUME_NAME,
                     f"--config={directory / 'firn.toml'}", "--fragment-sectors=37"])
        attachment = cluster.run_firn("volume", "attach", VOLUME_NAME)
        for repeat in range(1, arguments.repeats + 1):
            is_paused = arguments.pause_server and repeat == arguments.repeats
            if is_paused:
                cluster.run_firn("dev", "fault", "pause", "server1")
                stack.callback(cluster.run_firn, "dev", "fault", "resume", "server1")
            attachment, measurement = measure_migration(cluster, arguments, attachment)
            print(json.dumps(measurement | {"server_paused": is_paused}), flush=True)


if __name__ == "__main__":
    main()
