"""A Ceph cluster on loopback: six file-backed OSDs, three replicas and RBD images."""

import json
import socket
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from targets.peers import format_unix_uri
from targets.preallocation import preallocate_files
from targets.processes import BenchmarkError, run_command, run_daemon, wait_until
from targets.workloads import GIB, MIB, Storage

PROGRAMS = ("ceph", "ceph-mgr", "ceph-mon", "ceph-osd", "monmaptool", "rbd")
OSD_COUNT = 6
REPLICA_COUNT = 3
PLACEMENT_GROUP_COUNT = 128
POOL_NAME = "bench"
IMAGE_NAME = "volume"
START_TIMEOUT_SECONDS = 180
# The default debug levels format log entries in memory on the I/O path.
SILENCED_SUBSYSTEMS = ("auth", "bdev", "bluefs", "bluestore", "context", "crush", "finisher",
                       "heartbeatmap", "monc", "ms", "objecter", "optracker", "osd", "perfcounter",
                       "rados", "rbd", "rocksdb", "throttle", "timer", "tp")


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def compute_ceph_bytes(volume_bytes: int) -> int:
    """Returns the total size of the OSD files, which are preallocated."""
    return volume_bytes * REPLICA_COUNT * 5 // 4 + OSD_COUNT * GIB


class CephCluster:
    """Authentication is off. The daemons end when `stack` closes."""

    def __init__(self, directory: Path, log_directory: Path, stack: ExitStack) -> None:
        self.config_path = directory / "ceph.conf"
        self.osd_pids: list[int] = []
        self._image_names: list[str] = []
        self._directory = directory
        self._log_directory = log_directory
        self._stack = stack
        self._cluster_id = str(uuid.uuid4())
        self._monitor_address = f"[v2:127.0.0.1:{find_free_port()}]"

    def start_cluster(self, volume_bytes: int, volume_count: int, storage: Storage) -> None:
        (self._directory / "mgr").mkdir(parents=True)
        osd_bytes = compute_ceph_bytes(volume_count * volume_bytes) // OSD_COUNT
        self._write_config(osd_bytes)
        self._start_monitor()
        self._start_daemon("mgr", "a")
        osd_ids = [self._run_program("ceph", "osd", "create").strip() for _ in range(OSD_COUNT)]
        with ThreadPoolExecutor(OSD_COUNT) as executor:
            list(executor.map(self._format_osd, osd_ids))
        preallocate_files([self._directory / f"osd{osd_id}/block" for osd_id in osd_ids],
                          osd_bytes, storage)
        self.osd_pids = [self._start_daemon("osd", osd_id) for osd_id in osd_ids]
        self._run_program("ceph", "osd", "pool", "create", POOL_NAME, str(PLACEMENT_GROUP_COUNT))
        self._run_program("ceph", "osd", "pool", "application", "enable", POOL_NAME, "rbd")
        wait_until(self._is_clean, "clean Ceph placement groups", START_TIMEOUT_SECONDS)
        # Scrubbing and balancing would compete with the measurement.
        for command in ("osd set noscrub", "osd set nodeep-scrub", "balancer off"):
            self._run_program("ceph", *command.split())
        self._image_names = [f"{IMAGE_NAME}{index or ''}" for index in range(volume_count)]
        for name in self._image_names:
            self._run_program("rbd", "create", f"--size={volume_bytes // MIB}M",
                              "--image-feature=layering", f"{POOL_NAME}/{name}")

    def build_fio_command(self) -> list[str]:
        return ["env", f"CEPH_CONF={self.config_path}", "fio"]

    def list_fio_jobs(self) -> list[list[str]]:
        return [["--ioengine=rbd", "--clientname=admin", f"--pool={POOL_NAME}", f"--rbdname={name}"]
                for name in self._image_names]

    def start_nbd_export(self) -> str:
        """Returns the URI. Without a cache, a write completes when all replicas have stored it."""
        socket_path = self._directory / "nbd.sock"
        pid_path = self._directory / "nbd.pid"
        self._stack.enter_context(run_daemon(
            ["qemu-nbd", "--persistent", "--shared=2", "--format=raw", "--cache=none",
             f"--socket={socket_path}", f"--pid-file={pid_path}",
             f"rbd:{POOL_NAME}/{IMAGE_NAME}:conf={self.config_path}"],
            self._log_directory / "qemu-nbd.log"))
        wait_until(pid_path.exists, f"qemu-nbd to listen on {socket_path}", START_TIMEOUT_SECONDS)
        return format_unix_uri(socket_path)

    def _write_config(self, osd_bytes: int) -> None:
        directory = self._directory
        settings = {
            "fsid": self._cluster_id,
            "mon_host": self._monitor_address,
            "public_addr": "127.0.0.1",
            "cluster_addr": "127.0.0.1",
            "ms_bind_msgr1": "false",
            **{f"auth_{role}_required": "none" for role in ("cluster", "service", "client")},
            "keyring": directory / "keyring",
            "run_dir": directory,
            "crash_dir": directory,
            "mon_data": directory / "mon",
            "mgr_data": directory / "mgr",
            "osd_data": directory / "osd$id",
            "admin_socket": "",
            "log_file": "",
            "mon_cluster_log_file": "",
            "mon_data_avail_crit": 1,
            "mgr_initial_modules": "iostat",  # The default modules listen on other addresses.
            "osd_pool_default_size": REPLICA_COUNT,
            "osd_pool_default_pg_autoscale_mode": "off",
            "osd_crush_chooseleaf_type": 0,  # All OSDs are on one host.
            "osd_enable_op_tracker": "false",
            "osd_memory_target": 2 * GIB,
            "bluestore_block_size": osd_bytes,
            "bluestore_block_preallocate_file": "true",
            # A virtual disk may report that it rotates, which selects slower defaults.
            "bluestore_debug_enforce_settings": "ssd",
            "osd_op_num_shards": 8,
            "osd_op_num_threads_per_shard": 2,
            "rbd_cache": "false",
            **{f"debug_{subsystem}": "0/0" for subsystem in SILENCED_SUBSYSTEMS},
        }
        self.config_path.write_text(
            "[global]\n" + "".join(f"{key} = {value}\n" for key, value in settings.items()))

    def _start_monitor(self) -> None:
        map_path = str(self._directory / "monmap")
        self._run_program("monmaptool", "--create", "--fsid", self._cluster_id, "--addv", "a",
                          self._monitor_address, map_path)
        self._run_program("ceph-mon", "--id=a", "--mkfs", "--monmap", map_path)
        self._start_daemon("mon", "a")
        cluster_id = self._run_program("ceph", "fsid").strip()
        if cluster_id != self._cluster_id:
            raise BenchmarkError(f"{self._monitor_address} belongs to Ceph cluster {cluster_id}")

    def _format_osd(self, osd_id: str) -> None:
        (self._directory / f"osd{osd_id}").mkdir()
        self._run_program("ceph-osd", f"--id={osd_id}", "--mkfs")

    def _start_daemon(self, daemon_type: str, daemon_id: str) -> int:
        return self._stack.enter_context(run_daemon(
            [f"ceph-{daemon_type}", "--conf", self.config_path, "--id", daemon_id, "--foreground"],
            self._log_directory / f"ceph-{daemon_type}-{daemon_id}.log"))

    def _is_clean(self) -> bool:
        status = json.loads(self._run_program("ceph", "status", "--format=json"))
        counts = {entry["state_name"]: entry["count"]
                  for entry in status["pgmap"].get("pgs_by_state", [])}
        return bool(status["osdmap"]["num_up_osds"] == OSD_COUNT
                    and counts.get("active+clean", 0) >= PLACEMENT_GROUP_COUNT and len(counts) == 1)

    def _run_program(self, program: str, *arguments: str) -> str:
        return run_command([program, "--conf", self.config_path, *arguments], START_TIMEOUT_SECONDS)


@contextmanager
def run_ceph_cluster(directory: Path, volume_bytes: int, storage: Storage,
                     log_directory: Path, volume_count: int = 1) -> Iterator[CephCluster]:
    with ExitStack() as stack:
        cluster = CephCluster(directory, log_directory, stack)
        cluster.start_cluster(volume_bytes, volume_count, storage)
        yield cluster
