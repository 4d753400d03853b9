"""A stopped development cluster in one file, and its installation into another cluster.

The archive has `description.json`, `disks/SERVER/DISK`, and files in `buffers`, `backups` and
`sites`. It has no cluster key, and install() omits the sites, so clusters that are installed from
it at the same time reject each other.
"""

import io
import json
import re
import tarfile
from pathlib import Path
from typing import Any

from formats.envelopes import set_buffer_boot_id
from formats.etcd_keys import read_keys, replace_keys
from support.dev_cluster import DevCluster

_PAGE_BYTES = 4096
HOST_OFFSET = 256  # In the superblock.


def write_archive(path: Path, description: dict[str, Any], files: dict[str, bytes]) -> None:
    with tarfile.open(path, "w:xz") as archive:
        text = json.dumps(description, indent=2) + "\n"
        for name, content in {"description.json": text.encode(), **files}.items():
            member = tarfile.TarInfo(name)
            member.size = len(content)
            archive.addfile(member, io.BytesIO(content))


def get_first_port(cluster: DevCluster) -> int:
    return json.loads((cluster.directory / "dev.json").read_text())["first_port"]


def kill_daemons(cluster: DevCluster) -> None:
    """Leaves only etcd running, and the disk files as the only state of the servers."""
    names = [*cluster.agent_names, "controller0", *cluster.server_names]
    cluster.inject_faults("kill", names)
    for disk_path in map(cluster.get_disk_path, cluster.disk_names):
        for undo_log_path in disk_path.parent.glob(f"{disk_path.name}?*"):
            undo_log_path.unlink()


def write_sparse_file(path: Path, content: bytes) -> None:
    with path.open("wb") as file:
        file.truncate(len(content))
        for offset in range(0, len(content), _PAGE_BYTES):
            page = content[offset:offset + _PAGE_BYTES]
            if page.count(0) != len(page):
                file.seek(offset)
                file.write(page)


class Archive:
    def __init__(self, path: Path):
        self.files: dict[str, bytes] = {}
        with tarfile.open(path) as archive:
            for member in archive:
                content = archive.extractfile(member)
                assert content, f"{member.name} is not a regular file"
                self.files[member.name] = content.read()
        self.description = json.loads(self.files["description.json"])

    def install(self, cluster: DevCluster) -> None:
        """`cluster` was started with `description["cluster"]`. Leaves its daemons stopped."""
        kill_daemons(cluster)
        for name in cluster.disk_names:
            write_sparse_file(cluster.get_disk_path(name), self.files[f"disks/{name}"])
        # A disk that names its host was not closed, and that host may be another one.
        claimed_paths = [cluster.get_disk_path(name) for name in cluster.disk_names
                         if self.files[f"disks/{name}"][HOST_OFFSET:].startswith(b"FHST")]
        if claimed_paths:
            cluster.run_command("disk", "release", *claimed_paths, "--yes")
        # These name the disks that the fixture has replaced.
        for path in cluster.directory.glob("server*/etcd-*@disks"):
            path.unlink()

        # The agent's new record has the boot id of this host.
        agent_records = {
            key: value for key, value in read_keys(cluster)[0].items() if "/agents/" in key
        }
        boot_id = int(json.loads(next(iter(agent_records.values())))["boot_id"], 16)
        for name, content in self.files.items():
            if name.startswith("buffers/"):
                buffer = bytearray(content)
                set_buffer_boot_id(buffer, boot_id)
                write_sparse_file(cluster.get_local_buffer_directory() / Path(name).name, buffer)

        # The stored addresses may belong to another process by now.
        port_offset = get_first_port(cluster) - self.description["first_port"]

        def translate_port(match: re.Match[str]) -> str:
            return f"{match[1]}{int(match[2]) + port_offset}"

        def translate_value(value: str) -> str:
            # A buffer location that names another machine would not be this agent's.
            value = re.sub(r" on machine \w+", "", value)
            return re.sub(r"(127\.0\.0\.1:|firn-dev-)(\d+)", translate_port, value)

        stored_values = self.description["etcd_keys"]
        values = {key: translate_value(value) for key, value in stored_values.items()}
        replace_keys(cluster, values | agent_records, self.description["etcd_revision"])
