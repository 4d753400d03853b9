"""Writes a fixture of the stored formats. Run it with PYTHONPATH=tests, as `-m formats.generate`.

A committed fixture is never replaced. A release that changes a format adds one.
"""

import argparse
import json
import random
import subprocess
import tempfile
import threading
from pathlib import Path
from typing import Any

import nbd

from formats.archive import get_first_port, kill_daemons, write_archive
from formats.content import SECTOR_BYTES, compute_digest
from formats.etcd_keys import read_keys
from support.api_server import ApiServer
from support.block_io import open_export
from support.command_line import get_binary_path
from support.dev_cluster import DevCluster
from support.mirrors import enable_mirror, list_snapshot_names, wait_for_copy, write_volume
from support.polling import wait_until
from support.units import GIB, KIB, MIB

# Small extents keep the disks small, and cut the directory of `sparse` into parts.
SETTINGS = {"server.extent_blocks": "16", "agent.threads": "1", "server.threads": "1"}
CLUSTER_OPTIONS: dict[str, Any] = {
    "server_count": 3, "disks_per_server": 2, "disk_size": "32M", "agent_count": 1,
}
# With more columns per disk, the grants are too small to acknowledge an undurable write.
NARROW = ("--stripe-width", 3)
SITE_TOKEN = "not-a-secret-" * 4
PAGE_SECTORS = 16 * MIB // SECTOR_BYTES


class VolumeModel:
    """Sends requests to a volume, and computes its expected content without reading it."""

    def __init__(self, name: str, size_bytes: int):
        self.name = name
        self.size_bytes = size_bytes
        self.sectors: dict[int, bytes] = {}
        self._random = random.Random(name)
        self._write_count = 0

    def get_digest(self) -> str:
        return compute_digest(self.size_bytes, self.sectors)

    def write_sectors(self, handle: nbd.NBD, indexes: range) -> None:
        self._write_count += 1
        for index in indexes:
            text = f"{self.name} write {self._write_count} sector {index}"
            self.sectors[index] = text.encode().ljust(SECTOR_BYTES, b".")
        handle.pwrite(b"".join(self.sectors[i] for i in indexes), indexes.start * SECTOR_BYTES)

    def run_epoch(self, handle: nbd.NBD) -> None:
        """Overlapping writes around the end of a map page, one of several entries, and a trim."""
        for sector_count in [160, 1, 8, 33, 2]:
            start = PAGE_SECTORS + self._random.randrange(-200, 100)
            self.write_sectors(handle, range(start, start + sector_count))
        start = self._random.choice(sorted(self.sectors))
        handle.trim(20 * SECTOR_BYTES, start * SECTOR_BYTES)
        for index in range(start, start + 20):
            self.sectors.pop(index, None)
        handle.flush()


class Generator:
    def __init__(self, cluster: DevCluster, backup_directory: Path):
        self.cluster = cluster
        self.backup_directory = backup_directory
        self.digests: dict[str, str] = {}

    def create_volume(self, name: str, size_bytes: int, *options: object) -> VolumeModel:
        self.cluster.run_command("volume", "create", name, "--size", size_bytes, *options)
        return VolumeModel(name, size_bytes)

    def attach_volume(self, volume: VolumeModel, *options: str) -> str:
        return self.cluster.run_command("volume", "attach", volume.name, *options)["uri"]

    def save_epoch(self, volume: VolumeModel) -> None:
        with open_export(self.attach_volume(volume)) as handle:
            volume.run_epoch(handle)
        self.cluster.run_command("volume", "sync", volume.name)
        self.digests[volume.name] = volume.get_digest()

    def checkpoint_epoch(self, volume: VolumeModel) -> None:
        self.save_epoch(volume)
        self.cluster.detach_volume(volume.name)

    def add_snapshots_and_clone(self) -> None:
        template = self.create_volume(
            "template", 32 * MIB, "--flush-mode", "durable", "--iops-limit", 50000
        )
        clone = VolumeModel("clone", template.size_bytes)
        for name, options in [("first", ["--format", "stream"]), ("second", ["--since", "first"])]:
            self.checkpoint_epoch(template)
            self.cluster.run_command("snapshot", "create", f"template@{name}")
            self.digests[f"template@{name}"] = template.get_digest()
            self.cluster.run_command(
                "volume", "export", f"template@{name}", self.backup_directory / name, *options
            )
        self.cluster.run_command("volume", "clone", "template@second", "clone")
        clone.sectors = dict(template.sectors)
        self.checkpoint_epoch(template)
        self.checkpoint_epoch(clone)
        # Its only root refers to a checkpoint of the parent.
        self.cluster.run_command("volume", "clone", "template@first", "unused-clone", *NARROW)
        self.digests["unused-clone"] = self.digests["template@first"]

    def add_stop_without_writes(self) -> None:
        self.cluster.run_command("volume", "attach", "clone")
        self.cluster.terminate_process("agent0")
        self.cluster.inject_fault("restart", "agent0")
        self.cluster.detach_volume("clone")

    def add_sparse_volume(self) -> None:
        volume = self.create_volume("sparse", 40 * GIB, *NARROW)
        with open_export(self.attach_volume(volume)) as handle:
            for start in range(0, volume.size_bytes // SECTOR_BYTES, PAGE_SECTORS):
                volume.write_sectors(handle, range(start, start + 1))
        self.checkpoint_epoch(volume)

    def add_project(self) -> None:
        """Its token has reached the limit on snapshots of `clone`."""
        api = ApiServer(self.cluster)
        token = api.create_tenant("tenant", 32 * MIB)
        self.cluster.run_command("project", "set", "tenant", "--snapshot-limit", 1)
        clone = self.cluster.run_command("volume", "set", "clone", "--project", "tenant")
        try:
            api.start()
            api.create_snapshot(token, f"/volumes/{clone['id']}", "own")
        finally:
            api.stop()
        self.digests["clone@own"] = self.digests["clone"]

    def add_interrupted_snapshot_group(self) -> dict[str, str]:
        """Only `template` has the snapshot. Returns the record, from the history of etcd."""
        first_revision = read_keys(self.cluster)[1]
        self.cluster.run_command("snapshot", "create", "template@group", "sparse@group")
        record = {
            key: value
            for revision in range(first_revision, read_keys(self.cluster)[1])
            for key, value in read_keys(self.cluster, revision)[0].items()
            if "/snapshot_groups/" in key
        }
        assert len(record) == 1
        self.cluster.run_command("snapshot", "delete", "sparse@group", "--yes")
        # `sparse` remembers that deletion, so the record names a volume without the snapshot.
        sparse_id, clone_id = (
            self.cluster.get_volume_status(name)["id"] for name in ("sparse", "clone")
        )
        return {
            key: value.replace(sparse_id, clone_id).replace('"sparse"', '"clone"')
            for key, value in record.items()
        }

    def add_mirrors(self, remote: DevCluster) -> dict[str, Any]:
        """`sent` is a primary. Both `standby-*` have a restore point, and a partial transfer."""
        cluster = self.cluster
        cluster.run_command("dev", "link", remote.directory)
        with tempfile.NamedTemporaryFile("w") as token_file:
            print(SITE_TOKEN, file=token_file, flush=True)
            for site in (cluster, remote):
                site.run_command("site", "set", "remote", "--token-file", token_file.name,
                                 "--bandwidth-limit", "64K", "--restore-points", "1d:3")
        self.checkpoint_epoch(self.create_volume("sent", 32 * MIB, *NARROW))
        enable_mirror(cluster, "sent")
        wait_for_copy(cluster, "sent")

        source = Generator(remote, self.backup_directory)
        for name in ["standby-data", "standby-os"]:
            source.checkpoint_epoch(source.create_volume(name, 32 * MIB))
        enable_mirror(remote, *source.digests)
        restore_point, = wait_until(
            lambda: list_snapshot_names(cluster, "standby-os"), "a restore point exists")
        wait_for_copy(cluster, "standby-os")
        remote.inject_fault("kill", "controller0")
        # Each chunk of 1 MiB takes a second, and adds little to the archive.
        write_volume(remote, "standby-data", random.Random(0).randbytes(64 * KIB) * 128)
        remote.inject_fault("restart", "controller0")
        key = next(key for key in read_keys(cluster)[0] if key.endswith("/mirrors/standby-data"))
        wait_until(lambda: json.loads(read_keys(cluster)[0][key])["progress"], "progress is saved")
        remote.inject_fault("kill", "controller0")
        return {
            "site": cluster.run_command("site", "list")[0],
            "token": SITE_TOKEN,
            "standby_digests": source.digests,
            "restore_point": restore_point,
        }

    def generate_description(self, remote: DevCluster) -> dict[str, Any]:
        """Ends with the daemons killed. `lost` and `buffered` have a log after their checkpoint."""
        cluster = self.cluster
        cluster.run_command("disk", "exempt", "server0/disk0")
        self.add_snapshots_and_clone()
        self.add_stop_without_writes()
        self.add_project()
        cluster.run_command("volume", "record-save", "template", "--begin", 1, "--end", 2)
        self.add_sparse_volume()
        group_record = self.add_interrupted_snapshot_group()
        mirrors = self.add_mirrors(remote)
        cluster.run_command("volume", "delete", self.create_volume("deleted", MIB).name, "--yes")
        lost, buffered = (self.create_volume(name, 32 * MIB) for name in ["lost", "buffered"])
        for volume in [lost, buffered]:
            self.checkpoint_epoch(volume)
            self.save_epoch(volume)
        statuses = {name: cluster.get_volume_status(name) for name in ["lost", "buffered"]}
        wait_until(
            lambda: cluster.get_cluster_status()["outdated_label_count"] == 0, "labels are current"
        )
        cluster.run_command("metadata", "backup", self.backup_directory / "metadata")

        digest_without_buffer = buffered.get_digest()
        with open_export(self.attach_volume(buffered, "--guest", "database")) as handle:
            # The agent acknowledges writes until its lease of 2 s ends.
            cluster.pause_processes(["controller0", *cluster.server_names])
            watchdog = threading.Timer(10, kill_daemons, [cluster])  # Fails a write that waits.
            watchdog.start()
            buffered.run_epoch(handle)
            watchdog.cancel()
            kill_daemons(cluster)
        self.digests["buffered"] = buffered.get_digest()
        # The other disks keep the claims of their hosts.
        cluster.run_command("disk", "release", cluster.get_disk_path("server2/disk0"), "--yes")
        for name in ["lost", *mirrors["standby_digests"]]:
            next(cluster.get_local_buffer_directory().glob(f"{name}.*")).unlink()
        # Without servers, this leaves a key under rebuild/events/.
        cluster.run_refused_command("volume", "detach", "sparse")

        etcd_keys, etcd_revision = read_keys(cluster)
        settings = {**SETTINGS, "cluster.id": cluster.read_config()["cluster"]["id"]}
        version = subprocess.check_output([get_binary_path(), "--version"], text=True)
        return {
            "written_by": version.strip(),
            "cluster": {**CLUSTER_OPTIONS, "settings": settings},
            "digests": self.digests,
            "digest_without_buffer": digest_without_buffer,
            "attachment_ids": {name: status["attachment_id"] for name, status in statuses.items()},
            "lost_durable_epoch": statuses["lost"]["durable_epoch"],
            "mirrors": mirrors,
            "first_port": get_first_port(cluster),
            "etcd_revision": etcd_revision,
            "etcd_keys": etcd_keys | group_record,
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path)
    output_path = parser.parse_args().output_path
    if output_path.exists():
        parser.error(f"{output_path} exists; choose a new file name")
    with tempfile.TemporaryDirectory() as directory:
        backup_directory = Path(directory)
        # No idle checkpoint may absorb the log tails. Small limits keep the write buffer small.
        settings = {**SETTINGS, "agent.idle_delay": "1h", "agent.undurable_bytes_max": "32M"}
        settings["api.token_directory"] = f"{directory}/tokens"
        cluster = DevCluster(**CLUSTER_OPTIONS, settings=settings)
        remote = DevCluster(server_count=3, disks_per_server=1, disk_size="1G", agent_count=1)
        try:
            cluster.start()
            remote.start()
            description = Generator(cluster, backup_directory).generate_description(remote)
            paths = {f"disks/{name}": cluster.get_disk_path(name) for name in cluster.disk_names}
            buffer_directory = cluster.get_local_buffer_directory()
            paths |= {f"buffers/{path.name}": path for path in buffer_directory.iterdir()}
            paths |= {f"backups/{path.name}": path for path in backup_directory.iterdir()
                      if path.is_file()}
            paths["sites/site-remote.json"] = cluster.directory / "site-remote.json"
            files = {name: path.read_bytes() for name, path in paths.items()}
            write_archive(output_path, description, files)
        finally:
            cluster.destroy(backup_directory / "logs")
            remote.destroy(backup_directory / "remote-logs")


if __name__ == "__main__":
    main()
