"""Samples the daemons of one host until it is killed, one JSON line for each daemon and sample."""

import json
import os
import time
import urllib.request
from argparse import Namespace
from pathlib import Path

from targets.processes import Json, read_stat_fields

_ETCD_COUNTERS = {
    "etcd_mvcc_range_total": "read_count",
    "etcd_mvcc_put_total": "write_count",
    "etcd_debugging_mvcc_events_total": "watch_event_count",
    "etcd_network_client_grpc_sent_bytes_total": "sent_bytes",
}
_ETCD_GAUGES = {"etcd_mvcc_db_total_size_in_bytes": "database_bytes"}


def _count_sockets(pid: int) -> int:
    socket_count = 0
    for path in Path(f"/proc/{pid}/fd").iterdir():
        try:
            socket_count += os.readlink(path).startswith("socket:")
        except FileNotFoundError:
            continue
    return socket_count


def _read_tcp_counters() -> dict[str, int]:
    """Of the whole host."""
    counters: dict[str, str] = {}
    for path in (Path("/proc/net/snmp"), Path("/proc/net/netstat")):
        names, values = (line.split() for line in path.read_text().splitlines()
                         if line.startswith(("Tcp:", "IpExt:")))
        counters.update(zip(names, values))
    return {"opened_connection_count": int(counters["ActiveOpens"]) + int(counters["PassiveOpens"]),
            "received_segment_count": int(counters["InSegs"]),
            "retransmitted_segment_count": int(counters["RetransSegs"]),
            "received_bytes": int(counters["InOctets"])}


def _read_host_cpu_seconds() -> float:
    """Includes the time that a hypervisor gave to others."""
    user, nice, system, _, _, *others = map(int, Path("/proc/stat").read_text().split()[1:9])
    return (user + nice + system + sum(others)) / os.sysconf("SC_CLK_TCK")


def _read_etcd_metrics(url: str) -> dict[str, float]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"{url}/metrics", timeout=2) as response:
        rows = [line.split() for line in response.read().decode().splitlines()]
    return {row[0]: float(row[1]) for row in rows if row[0].startswith("etcd_")}


def _sample_daemon(role: str, pid: int, etcd_url: str | None) -> Json | None:
    fields = read_stat_fields(pid)
    if not fields or fields[0] == "Z":
        return None
    counters = {"cpu_seconds": (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
                "host_cpu_seconds": _read_host_cpu_seconds()} | _read_tcp_counters()
    gauges: Json = {"resident_bytes": int(fields[21]) * os.sysconf("SC_PAGE_SIZE"),
                    "socket_count": _count_sockets(pid)}
    if role == "etcd" and etcd_url:
        metrics = _read_etcd_metrics(etcd_url)
        counters |= {name: metrics[metric] for metric, name in _ETCD_COUNTERS.items()}
        gauges |= {name: metrics[metric] for metric, name in _ETCD_GAUGES.items()}
    return {"role": role, "pid": pid, "time": time.time(), "counters": counters, "gauges": gauges}


def monitor_daemons(arguments: Namespace) -> None:
    """A file ROLE.pid names each daemon, so that samples continue after a restart."""
    while True:
        for path in arguments.pid_directory.glob("*.pid"):
            try:
                sample = _sample_daemon(path.stem, int(path.read_text()), arguments.etcd_url)
            except (OSError, ValueError):  # The daemon is starting or has just ended.
                continue
            if sample:
                print(json.dumps(sample), flush=True)
        time.sleep(arguments.interval - time.time() % arguments.interval)
