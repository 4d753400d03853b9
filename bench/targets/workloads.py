"""The workloads of the performance targets, and the clusters that they run on."""

import math
from dataclasses import dataclass, replace
from enum import Enum

KIB = 1024
MIB = 1024 * KIB
GIB = 1024 * MIB
DEFAULT_VOLUME_GIB = 8
# For a disk's reserve, metadata and open extents, which do not shrink with the volumes.
UNSCALED_DISK_BYTES = 256 * MIB


class Storage(Enum):
    MEMORY = "memory"
    DISK = "disk"


class Frontend(Enum):
    VHOST = "vhost"
    NBD = "nbd"

    @property
    def protocol(self) -> str:
        return "vhost-user-blk" if self is Frontend.VHOST else "nbd"


class Fault(Enum):
    DISK_STALL = "disk-stall"
    COLUMN_STALL = "column-stall"
    SERVER_PAUSE = "server-pause"
    SERVER_KILL = "server-kill"
    SERVER_LOSS = "server-loss"  # A kill, after which the server's disks are declared lost.
    JITTER = "jitter"
    TIMED_JITTER = "timed-jitter"
    THROTTLE = "throttle"


@dataclass(frozen=True)
class Sizes:
    volume_bytes: int
    disk_bytes: int
    preallocated_bytes: int  # Per disk.
    idle_volume_bytes: tuple[int, ...] = ()  # Further volumes, which are filled once.

    def scale_by(self, factor: float) -> "Sizes":
        def scale_bytes(byte_count: int) -> int:
            return math.ceil(byte_count * factor / MIB) * MIB

        return Sizes(scale_bytes(self.volume_bytes),
                     UNSCALED_DISK_BYTES + scale_bytes(self.disk_bytes - UNSCALED_DISK_BYTES),
                     scale_bytes(self.preallocated_bytes),
                     tuple(map(scale_bytes, self.idle_volume_bytes)))


@dataclass(frozen=True)
class Setup:
    """A Firn cluster and its volumes, which are filled and then overwritten at random."""

    name: str
    server_count: int = 16
    disks_per_server: int = 8
    storage: Storage = Storage.MEMORY
    has_fault_wrapper: bool = False
    is_shared_with_peers: bool = False  # The peers have the same disks and volume size.
    settings: tuple[str, ...] = ()
    overwrite_pattern: str = "uniform"
    disk_bytes_min: int = 0
    # The volume has 500 GB, and the block map of a full one without its data.
    has_synthetic_map: bool = False
    # At DEFAULT_VOLUME_GIB. If None, the disks have ample space for the volume.
    sizes: Sizes | None = None
    volume_count: int = 1
    agent_count: int = 1
    # If set, the volumes have this size, and the loads access only `sizes.volume_bytes` of each.
    provisioned_size: str = ""

    @property
    def disk_count(self) -> int:
        return self.server_count * self.disks_per_server

    def add_settings(self, settings: list[str]) -> "Setup":
        return replace(self, settings=(*self.settings, *settings))


@dataclass(frozen=True)
class Load:
    """The requests of one client."""

    sizes: tuple[int, ...] = (16 * KIB, 32 * KIB, 64 * KIB)
    pattern: str = "uniform"
    read_percent: float = 0
    discard_percent: int = 0
    alignment: int = 4 * KIB
    connection_count: int = 1
    depth: int = 32  # Per connection.
    is_open_loop: bool = False
    flush_interval: int = 0
    requests_per_second: float = 0  # Of an open loop that does not use --rate.

    @property
    def is_read(self) -> bool:
        return self.read_percent == 100

    @property
    def is_mixed(self) -> bool:
        return 0 < self.read_percent < 100

    def get_alignment(self) -> int:
        return min(self.alignment, *self.sizes)


@dataclass(frozen=True)
class Workload:
    """`name` starts with the target, such as "t4-"."""

    name: str
    setup: Setup
    load: Load
    flush_mode: str = "fast"
    overwrite_count: int = 2  # Of the whole volume, before the first run.
    fault: Fault | None = None
    concurrent_reads: Load | None = None
    idle_seconds: float = 0  # Before each run.
    volume_indexes: range = range(1)  # Each of these volumes receives `load`.
    compares_fio_peers: bool = False
    compares_raw_disk: bool = False
    # A sole volume is replaced with an empty one, and the load stops after writing its size once.
    # Several volumes are not filled.
    uses_empty_volume: bool = False
    measures_idle_space: bool = False

    def adapt_to_frontend(self, frontend: Frontend) -> "Workload":
        """A vhost-user-blk device has one client, and `firn bench` uses one of its queues."""
        if frontend is Frontend.NBD:
            return self
        load = replace(self.load, connection_count=1,
                       depth=self.load.connection_count * self.load.depth)
        if self.concurrent_reads:
            load = replace(load, read_percent=MIXED_PEAK.read_percent)
        return replace(self, load=load, concurrent_reads=None)


# Synthetic fragments have no data, so they must not be cleaned.
NO_CLEANING_SETTINGS = ("agent.busy_space_ratio=100", "agent.idle_space_ratio=100")
# Otherwise Firn cleans during the runs of its peers, and starts its own with less garbage.
NO_IDLE_CLEANING_SETTINGS = ("agent.idle_space_ratio=2",)

WIDE = Setup("wide", sizes=Sizes(8 * GIB, 16 * GIB, 576 * MIB))
SMALL = replace(WIDE, name="small", sizes=Sizes(8 * GIB, 576 * MIB, 576 * MIB))
TIGHT = replace(WIDE, name="tight").add_settings(["agent.busy_space_ratio=1.25"])
FULL = Setup("full", server_count=12, disks_per_server=1,
             sizes=Sizes(6 * GIB, 7 * GIB, 7 * GIB, idle_volume_bytes=(6860 * MIB, 6860 * MIB)))
MAIN_SETUPS = (WIDE, SMALL, TIGHT, FULL)
FLEET = Setup("fleet", server_count=24, volume_count=600, agent_count=4, provisioned_size="500GB",
              sizes=Sizes(256 * MIB, 256 * GIB, 256 * MIB))
CROWDED = Setup("crowded", server_count=6, disks_per_server=1, volume_count=100,
                sizes=Sizes(32 * MIB, 6 * GIB, 6 * GIB))
VOLUMES_32 = Setup("volumes32", server_count=6, disks_per_server=1, volume_count=32,
                   settings=NO_IDLE_CLEANING_SETTINGS, sizes=Sizes(128 * MIB, 64 * GIB, 6 * GIB))
VOLUMES_100 = replace(VOLUMES_32, name="volumes100", volume_count=100,
                      sizes=Sizes(32 * MIB, 64 * GIB, 6 * GIB))

WIDE_EXTRA = Setup("wide-extra", settings=NO_IDLE_CLEANING_SETTINGS)
WIDE_IDLE = Setup("wide-idle")
WIDE_LARGE_MAP = Setup("wide-large-map", settings=NO_CLEANING_SETTINGS, disk_bytes_min=256 * GIB,
                       has_synthetic_map=True)
WIDE_WITH_FAULTS = Setup("wide-faults", has_fault_wrapper=True)
WIDE_ZIPF = Setup("wide-zipf", overwrite_pattern="zipf", settings=("agent.busy_space_ratio=1.25",))
SIX_DISKS = Setup("six-disks", server_count=6, disks_per_server=1, is_shared_with_peers=True,
                  settings=NO_IDLE_CLEANING_SETTINGS)
SIX_DISKS_ON_DISK = replace(SIX_DISKS, name="six-disks-on-disk", storage=Storage.DISK)

PEAK = Load(is_open_loop=True, flush_interval=8)
ZIPF_PEAK = replace(PEAK, pattern="zipf")
# 13,000 reads per 30,000 writes.
MIXED_PEAK = replace(ZIPF_PEAK, read_percent=100 * 13 / 43)
COMMITS = Load(depth=1, flush_interval=1)
SATURATION = Load(flush_interval=8)
READS = Load(sizes=(16 * KIB,), read_percent=100)
SINGLE_READS = replace(READS, depth=1)
LARGE_WRITES = Load(sizes=(MIB,), flush_interval=8)
SEQUENTIAL_WRITES = Load(sizes=(MIB,), pattern="sequential")
SEQUENTIAL_READS = replace(SEQUENTIAL_WRITES, read_percent=100)
UNALIGNED_WRITES = replace(SATURATION, alignment=512,
                           sizes=tuple(512 * count for count in (3, 7, 33, 127, 257)))

SLOW_REQUESTS = Load(alignment=16 * KIB, read_percent=30, is_open_loop=True, flush_interval=1,
                     requests_per_second=60)
LIGHT_COMMITS = replace(SLOW_REQUESTS, sizes=(16 * KIB,), read_percent=0, requests_per_second=20)

FLEET_BUSY = Workload("t12-fleet-busy", FLEET,
                      replace(ZIPF_PEAK, alignment=16 * KIB, requests_per_second=1200),
                      volume_indexes=range(16))
FLEET_WORKLOADS = (
    FLEET_BUSY,
    replace(FLEET_BUSY, name="t12-fleet-idle", idle_seconds=65),
    Workload("t12-fleet-light", FLEET, LIGHT_COMMITS, uses_empty_volume=True,
             volume_indexes=range(600 - 128, 600)),
    # The disk files grow by about 6 GiB for each overloaded volume.
    replace(FLEET_BUSY, name="t11-fleet-overload", volume_indexes=range(8),
            load=replace(SATURATION, alignment=16 * KIB, depth=64)),
    replace(FLEET_BUSY, name="t13-fleet-rebuild", fault=Fault.SERVER_LOSS))

FAULT_SETUPS = {
    Fault.DISK_STALL: WIDE_WITH_FAULTS,
    Fault.COLUMN_STALL: WIDE_WITH_FAULTS,
    Fault.SERVER_PAUSE: WIDE_EXTRA,
    Fault.SERVER_KILL: WIDE_EXTRA,
}


def make_comparison(name: str, load: Load, setup: Setup = SIX_DISKS) -> Workload:
    return Workload(name, setup, load, compares_fio_peers=True)


def make_main_workloads(setup: Setup) -> list[Workload]:
    return [
        Workload(f"t1-{setup.name}-zipf", setup, ZIPF_PEAK),
        Workload(f"t1-{setup.name}-uniform", setup, PEAK),
        Workload(f"t1-{setup.name}-mixed", setup, MIXED_PEAK),
        Workload(f"t1-{setup.name}-idle", setup, ZIPF_PEAK, idle_seconds=120),
        Workload(f"t4-{setup.name}-saturated", setup, replace(SATURATION, pattern="zipf")),
        Workload(f"t2-{setup.name}-pause", setup, ZIPF_PEAK, fault=Fault.SERVER_PAUSE),
        # The last workload of its cluster, because the server does not return.
        Workload(f"t2-{setup.name}-rebuild", setup, ZIPF_PEAK, fault=Fault.SERVER_LOSS)]


WORKLOADS = (
    *(workload for setup in MAIN_SETUPS for workload in make_main_workloads(setup)),
    *FLEET_WORKLOADS,
    Workload("t7-crowded", CROWDED, SLOW_REQUESTS, overwrite_count=1, volume_indexes=range(100)),
    *(Workload(f"t12-{setup.name}-{flush_mode}", setup, load, flush_mode, overwrite_count=0,
               volume_indexes=range(setup.volume_count), compares_fio_peers=True)
      for setup, load, flush_mode in (
          (VOLUMES_32, replace(PEAK, requests_per_second=300), "fast"),
          (VOLUMES_32, replace(PEAK, requests_per_second=300, flush_interval=1), "durable"),
          (VOLUMES_100, SLOW_REQUESTS, "fast"), (VOLUMES_100, SLOW_REQUESTS, "durable"))),
    Workload("t1-large-map", WIDE_LARGE_MAP, PEAK, uses_empty_volume=True),
    Workload("t2-wrapper-baseline", WIDE_WITH_FAULTS, PEAK),
    *(Workload(f"t2-{fault.value}", setup, PEAK, fault=fault)
      for fault, setup in FAULT_SETUPS.items()),
    make_comparison("t3-fast", COMMITS),
    replace(make_comparison("t3-durable-memory", COMMITS), flush_mode="durable"),
    Workload("t3-durable", SIX_DISKS_ON_DISK, COMMITS, flush_mode="durable",
             compares_fio_peers=True),
    make_comparison("t4-memory", SATURATION),
    Workload("t4-disk", SIX_DISKS_ON_DISK, SATURATION, compares_fio_peers=True,
             compares_raw_disk=True),
    Workload("t5-peak", WIDE_WITH_FAULTS, PEAK, fault=Fault.JITTER),
    # The depth covers the flushes that wait for the disks.
    Workload("t5-durable", WIDE_WITH_FAULTS, replace(PEAK, depth=512), flush_mode="durable",
             fault=Fault.JITTER),
    Workload("t5-write-1m-baseline", WIDE_WITH_FAULTS, LARGE_WRITES),
    Workload("t5-write-1m", WIDE_WITH_FAULTS, LARGE_WRITES, fault=Fault.JITTER),
    Workload("t5-read-16k", WIDE_WITH_FAULTS, replace(READS, depth=8), fault=Fault.JITTER),
    Workload("t5-read-1m", WIDE_WITH_FAULTS, replace(READS, depth=8, sizes=(MIB,)),
             fault=Fault.JITTER),
    make_comparison("t6-depth-1", SINGLE_READS),
    make_comparison("t6-depth-32", READS),
    Workload("t6-peak-depth-1", WIDE_EXTRA, PEAK, concurrent_reads=SINGLE_READS),
    Workload("t6-peak-depth-32", WIDE_EXTRA, PEAK, concurrent_reads=READS),
    *(Workload(f"t6-{fault.value}", setup, PEAK, fault=fault, concurrent_reads=SINGLE_READS)
      for fault, setup in FAULT_SETUPS.items()),
    Workload("untuned-backup-scan", WIDE_EXTRA, PEAK,
             concurrent_reads=replace(SEQUENTIAL_READS, depth=8)),
    Workload("t7-uniform", WIDE_EXTRA, SATURATION, overwrite_count=3),
    Workload("t7-idle", WIDE_IDLE, SATURATION, overwrite_count=3, measures_idle_space=True),
    # The last workload of its cluster, because it deletes the aged volume.
    Workload("t7-fresh", WIDE_EXTRA, SATURATION, uses_empty_volume=True),
    Workload("t7-zipf", WIDE_ZIPF, replace(SATURATION, pattern="zipf"), overwrite_count=3),
    Workload("t9-write-4k", SIX_DISKS, Load(sizes=(4 * KIB,))),
    Workload("t9-write-512", SIX_DISKS, Load(sizes=(512,))),
    make_comparison("t9-sequential-write", SEQUENTIAL_WRITES),
    make_comparison("t9-sequential-read", SEQUENTIAL_READS),
    make_comparison("untuned-unaligned-write", UNALIGNED_WRITES),
    make_comparison("untuned-unaligned-read",
                    replace(UNALIGNED_WRITES, read_percent=100, flush_interval=0)),
    make_comparison("untuned-mixed", replace(SATURATION, read_percent=70)),
    Workload("untuned-connections", SIX_DISKS, replace(SATURATION, connection_count=4, depth=8)),
    Workload("untuned-discard", SIX_DISKS, replace(SATURATION, discard_percent=20)),
)


def select_workloads(selectors: list[str], setup_name: str | None = None) -> list[Workload]:
    """Each selector is a target, such as "T4", or the name of a workload or of a cluster.

    With `setup_name`, only that cluster's workloads match, also by the last part of their name.
    """
    candidates = [workload for workload in WORKLOADS if setup_name in (None, workload.setup.name)]
    selected: set[Workload] = set()
    for selector in map(str.lower, selectors):
        matches = {workload for workload in candidates
                   if selector in ("all", workload.name, workload.name.split("-")[0],
                                   workload.setup.name)
                   or (setup_name and workload.name.endswith(f"-{selector}"))}
        if not matches:
            raise ValueError(f"unknown target or workload {selector!r}; see --list")
        selected |= matches
    return [workload for workload in candidates if workload in selected]
