#!/usr/bin/python3
"""Measures the lag of mirrors and their cost for the primary's guests. See docs/mirroring.md."""

import json
import os
import queue
import signal
import socket
import statistics
import subprocess
import threading
import time
from argparse import ArgumentParser, Namespace
from contextlib import ExitStack, suppress
from pathlib import Path

from targets.firn_cluster import (
    KEEP_ALLOCATION_SETTING, FirnCluster, format_setting_options, map_concurrently,
)
from targets.preallocation import preallocate_files
from targets.processes import Json, read_stat_fields, run_command, wait_until
from targets.session import create_data_directory
from targets.workloads import MIB, Storage

SERVER_COUNT = 6
REPLICA_COUNT = 3
SECTOR_BYTES = 512
SEGMENT_BYTES = 256 * 1024
# Half of a TCP window of 4 MiB, because a byte stays in the queue for half of a round trip.
QUEUED_SEGMENT_COUNT_MAX = 8


def forward_stream(source: socket.socket, destination: socket.socket, delay_seconds: float) -> None:
    segments: queue.Queue[tuple[float, bytes]] = queue.Queue()
    window = threading.Condition()
    queued_bytes = 0

    def send_segments() -> None:
        nonlocal queued_bytes
        with suppress(OSError):
            while (segment := segments.get())[1]:
                time.sleep(max(segment[0] - time.monotonic(), 0))
                destination.sendall(segment[1])
                with window:
                    queued_bytes -= len(segment[1])
                    window.notify()
            destination.shutdown(socket.SHUT_WR)

    threading.Thread(target=send_segments, daemon=True).start()
    with suppress(OSError):
        while data := source.recv(SEGMENT_BYTES):
            segments.put((time.monotonic() + delay_seconds, data))
            with window:
                queued_bytes += len(data)
                window.wait_for(lambda: queued_bytes < QUEUED_SEGMENT_COUNT_MAX * SEGMENT_BYTES)
    segments.put((0, b""))


def start_delay_proxy(address: str, round_trip_seconds: float) -> str:
    """Returns an address on loopback that forwards to `address`."""
    listener = socket.create_server(("127.0.0.1", 0))
    host, _, port = address.rpartition(":")

    def accept_connections() -> None:
        while True:
            client = listener.accept()[0]
            with suppress(ConnectionRefusedError):
                server = socket.create_connection((host, int(port)))
                for source, destination in ((client, server), (server, client)):
                    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=forward_stream, daemon=True,
                                     args=(source, destination, round_trip_seconds / 2)).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def read_cpu_seconds(pids: list[int]) -> float:
    all_fields = filter(None, map(read_stat_fields, pids))
    tick_count = sum(int(fields[11]) + int(fields[12]) for fields in all_fields)
    return tick_count / os.sysconf("SC_CLK_TCK")


class MirrorBenchmark:
    def __init__(self, arguments: Namespace, stack: ExitStack) -> None:
        self._arguments = arguments
        self._directory = create_data_directory(stack, arguments.data_directory, 0)
        self._sites = {name: self._start_site(name, stack) for name in ("primary", "standby")}
        self._primary, self._standby = self._sites.values()
        self._primary.run_firn("dev", "link", str(self._directory / "standby"))
        address = self._standby.run_firn("site", "list")[0]["listen"]
        proxy_address = start_delay_proxy(address, arguments.round_trip_ms / 1000)
        self._standby.run_firn("site", "set", "remote", f"--advertise={proxy_address}")
        self._primary.run_firn("site", "set", "remote", f"--address={proxy_address}")
        self._names = [f"volume{index}" for index in range(arguments.volumes)]
        self._uris = map_concurrently(self._create_volume, self._names)

    def _start_site(self, name: str, stack: ExitStack) -> FirnCluster:
        site = FirnCluster(self._arguments.firn, self._directory / name, 0)
        disk_bytes = self._arguments.disk_mib * MIB
        command = [self._arguments.firn, "dev", "up", "--dir", self._directory / name,
                   f"--servers={SERVER_COUNT}", "--disks-per-server=1", f"--disk-size={disk_bytes}",
                   "--no-faults", "--agents=1", *format_setting_options([KEEP_ALLOCATION_SETTING])]
        stack.callback(site.run_firn, "dev", "down")
        run_command(command)
        if name == "primary":
            preallocate_files(site.list_disk_files(), disk_bytes, Storage.MEMORY)
        return site

    def _create_volume(self, name: str) -> str:
        self._primary.run_firn("volume", "create", name, f"--size={self._arguments.volume_mib}M")
        uri: str = self._primary.run_firn("volume", "attach", name)["uri"]
        fragment_bytes = self._arguments.fragment_count * SECTOR_BYTES
        options = [f"--sizes={SECTOR_BYTES}", f"--alignment={SECTOR_BYTES}",
                   f"--bytes={fragment_bytes}"] if fragment_bytes else ["--fill"]
        run_command([self._arguments.firn, "bench", uri, *options])
        return uri

    def enable_mirrors(self) -> Json:
        start_time = time.monotonic()
        map_concurrently(
            lambda name: self._primary.run_firn("mirror", "enable", name, "--site=remote"),
            self._names)
        wait_until(lambda: None not in self._list_lags(), "the first copies", 600)
        return {"first_copy_seconds": round(time.monotonic() - start_time, 1)}

    def promote_standbys(self) -> Json:
        start_time = time.monotonic()
        map_concurrently(
            lambda name: self._standby.run_firn("mirror", "promote", name, "--force", "--yes"),
            self._names)
        return {"promotion_seconds": round(time.monotonic() - start_time, 1)}

    def _list_lags(self) -> list[float]:
        return [mirror["lag_seconds"] for mirror in self._standby.run_firn("mirror", "list")]

    def measure_load(self, seconds: float) -> Json:
        pids = {f"{name}_{role}": site.list_pids(role) for name, site in self._sites.items()
                for role in ("agent", "server", "controller", "etcd")}
        start_cpu_seconds = {key: read_cpu_seconds(value) for key, value in pids.items()}
        start_bytes = self._primary.get_device_written_bytes()
        start_time = time.monotonic()
        loads = [
            subprocess.Popen(
                [self._arguments.firn, "bench", uri, "--json", "--flush-interval=1",
                 f"--sizes={self._arguments.sizes}",
                 f"--rate={self._arguments.rate / len(self._uris)}", f"--duration={seconds}"],
                stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
            for uri in self._uris
        ]
        lags: list[float] = []
        while time.monotonic() < start_time + seconds:
            lags += self._list_lags()
            time.sleep(0.25)
        elapsed_seconds = time.monotonic() - start_time
        cores = {key: round((read_cpu_seconds(value) - start_cpu_seconds[key]) / elapsed_seconds, 2)
                 for key, value in pids.items()}
        stored_bytes = (sum(self._primary.get_device_written_bytes().values())
                        - sum(start_bytes.values()))
        errors = [mirror["last_error"] for mirror in self._primary.run_firn("mirror", "list")]
        totals = [json.loads(load.communicate()[0])["total"] for load in loads]
        result: Json = {
            "writes_per_second": round(sum(total["write"]["per_second"] for total in totals)),
            "lag_seconds_max": max(lags, default=None), "cores": cores,
            "write_amplification": round(
                stored_bytes / REPLICA_COUNT / sum(total["write"]["bytes"] for total in totals), 2),
            "errors": list(filter(None, errors))[:2],
        }
        for key in ("p50", "p99", "p99.9"):
            values = [total["write_flush"]["latency_us"][key] for total in totals]
            result[f"{key}_us"] = {"median_volume": round(statistics.median(values)),
                                   "worst_volume": round(max(values))}
        return result


def main() -> None:
    parser = ArgumentParser(description=__doc__)
    parser.add_argument("--firn", type=Path,
                        default=Path(__file__).parent.parent / "build/release/firn")
    parser.add_argument("--data-directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--volumes", type=int, default=100)
    parser.add_argument("--volume-mib", type=int, default=64)
    parser.add_argument("--fragment-count", type=int, default=0,
                        help="write this many random sectors of each volume instead of filling it")
    parser.add_argument("--sizes", default="16K,32K,64K", help="of the load's writes")
    parser.add_argument("--disk-mib", type=int, default=8192)
    parser.add_argument("--rate", type=float, default=3000, help="writes per second in all")
    parser.add_argument("--round-trip-ms", type=float, default=50)
    parser.add_argument("--seconds", type=float, default=60)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        benchmark = MirrorBenchmark(arguments, stack)
        for name, measure in (
            ("without mirrors", lambda: benchmark.measure_load(arguments.seconds)),
            ("enable", benchmark.enable_mirrors),
            ("with mirrors", lambda: benchmark.measure_load(arguments.seconds)),
            ("promote", benchmark.promote_standbys),
        ):
            print(json.dumps({"name": name} | measure()), flush=True)


if __name__ == "__main__":
    main()
