"""Decides whether a file with a guest's memory is later than the last write to a volume."""

import contextlib
import dataclasses
import json
import os
import time
from pathlib import Path
from typing import Optional

from firn_guests.domain_status import SAVE_JOBS, list_active_domains, read_status
from firn_guests.domain_xml import Disk, Domain, resolve_unnamed_disks
from firn_guests.links import LINK_DIRECTORY, write_json
from firn_guests.programs import HookError, run_volume_command

IMAGE_MAGIC = b"LibvirtQemudSave"
PARTIAL_IMAGE_MAGIC = b"LibvirtQemudPart"
IMAGE_HEADER_BYTES = 65536  # Covers the start of the domain XML.
MANAGED_SAVE_DIRECTORY = Path("/var/lib/libvirt/qemu/save")
MICROSECONDS_PER_SECOND = 10**6
TIME_GRANULARITY_US = 10_000  # Some file systems and copy programs round a time down to it.


@dataclasses.dataclass
class Image:
    """A file with the memory of a guest."""

    modification_unix_us: int
    is_managed: bool  # libvirt keeps it for `virsh managedsave`.


def has_image_header(path: Path, magic: bytes, uuid: str) -> bool:
    if not path.is_file() or path.stat().st_size <= IMAGE_HEADER_BYTES:
        return False
    with path.open("rb") as file:
        header = file.read(IMAGE_HEADER_BYTES)
    return header.startswith(magic) and uuid.encode() in header


def find_open_images(uuid: str) -> list[Image]:
    """Includes the image that libvirt is restoring, if that is a regular file.

    A hook gets no path, but libvirtd has the image open, or its child with --bypass-cache.
    """
    process_ids = [str(os.getppid())]
    for path in Path(f"/proc/{os.getppid()}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            process_ids += path.read_text().split()
    images = []
    for process_id in process_ids:
        paths = []
        with contextlib.suppress(OSError):
            paths = list(Path(f"/proc/{process_id}/fd").iterdir())
        for path in paths:
            with contextlib.suppress(OSError):
                if has_image_header(path, IMAGE_MAGIC, uuid):
                    images.append(Image(
                        path.stat().st_mtime_ns // 1000,
                        path.readlink().parent == MANAGED_SAVE_DIRECTORY.resolve(),
                    ))
    return images


def find_partial_image(uuid: str) -> Optional[Path]:
    """Returns the image that libvirt is writing, whose path is an argument of its helper."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):  # The process has ended.
            if (process / "exe").readlink().name.startswith("libvirt_iohelper"):
                path = Path(os.fsdecode((process / "cmdline").read_bytes().split(b"\0")[1]))
                if has_image_header(path, PARTIAL_IMAGE_MAGIC, uuid):
                    return path
    return None


def get_image_record_path(domain: Domain) -> Path:
    return LINK_DIRECTORY / f"{domain.uuid}.image"


def record_image_paths() -> None:
    """For the service. No hook gets the path of an image, or runs while that is open."""
    for domain in list_active_domains():
        with contextlib.suppress(HookError):  # The domain has stopped.
            if (
                (domain.nbd_paths or domain.vhost_user_paths)
                and (job := read_status(domain)[1]).get("async") in SAVE_JOBS
                and (path := find_partial_image(domain.uuid))
                and read_status(domain)[1].get("asyncStarted") == job["asyncStarted"]
            ):
                write_json(get_image_record_path(domain), {job["asyncStarted"]: str(path)})


def get_save_interval(domain: Domain, job: dict[str, str]) -> tuple[int, int]:
    """Returns the bounds of the modification time of the image of `job`, in microseconds."""
    begin_unix_us, end_unix_us = int(job["asyncStarted"]) * 1000, time.time_ns() // 1000
    with contextlib.suppress(OSError, KeyError):  # The service has not seen this job.
        path = json.loads(get_image_record_path(domain).read_text())[job["asyncStarted"]]
        if begin_unix_us <= (time_us := os.stat(path).st_mtime_ns // 1000) <= end_unix_us:
            return time_us - time_us % TIME_GRANULARITY_US, time_us
    return begin_unix_us, end_unix_us


def queue_save_record(domain: Domain, job: dict[str, str]) -> None:
    """For the `stopped` hook of the save `job`. publish_save_records() passes it on to etcd."""
    begin_unix_us, end_unix_us = get_save_interval(domain, job)
    record = {
        "begin_unix_us": begin_unix_us,
        "end_unix_us": end_unix_us,
        "volume_names": [disk.volume_name for disk in domain.disks],
        "socket_paths": domain.unnamed_socket_paths + domain.readonly_socket_paths,
    }
    if record["volume_names"] or record["socket_paths"]:
        write_json(LINK_DIRECTORY / f"{domain.uuid}-{end_unix_us}.save", record)


def publish_save_records(uuid: str = "*") -> None:
    for path in sorted(LINK_DIRECTORY.glob(f"{uuid}-*.save")):
        with contextlib.suppress(FileNotFoundError):  # The hook and the service both do this.
            record = json.loads(path.read_text())
            domain = Domain(unnamed_socket_paths=record["socket_paths"])
            resolve_unnamed_disks(domain)
            options = [f"--begin={record['begin_unix_us']}", f"--end={record['end_unix_us']}"]
            for volume_name in record["volume_names"] + [disk.volume_name for disk in domain.disks]:
                run_volume_command("record-save", volume_name, *options)
            path.unlink()


def is_written_by_save(image: Image, saves: list[dict[str, int]]) -> bool:
    """`saves` has the `memory_saves` of the domain's volumes."""
    if not saves:  # Earlier releases recorded none, and a metadata rebuild forgets them.
        return image.is_managed
    time_us = image.modification_unix_us
    # tar and scp keep only whole seconds.
    latest_us = time_us + (0 if time_us % MICROSECONDS_PER_SECOND else MICROSECONDS_PER_SECOND)
    return any(
        save["begin_unix_us"] <= latest_us and time_us <= save["end_unix_us"] for save in saves
    )


def check_image_follows_writes(
    domain: Domain, disk: Disk, write_time: Optional[float], saves: list[dict[str, int]]
) -> None:
    """The memory file of a snapshot has the XML of a save, but its guest continued to run.

    A copy or an edit makes any image look recent, so only a time within one of `saves` is evidence.
    """
    if not write_time:
        return
    if not (images := find_open_images(domain.uuid)):
        raise HookError(
            f"cannot compare the time of this image of domain {domain.name} with the last write to "
            f"volume {disk.volume_name}; restore it from a regular file with its original time"
        )
    for image in images:
        if (age_seconds := write_time - image.modification_unix_us / MICROSECONDS_PER_SECOND) > 0:
            raise HookError(
                f"volume {disk.volume_name} was written {age_seconds:.3f} s after this image of "
                f"domain {domain.name}, as happens after a snapshot that excludes the volume; "
                "boot the domain instead"
            )
        if not is_written_by_save(image, saves):
            raise HookError(
                f"this image of domain {domain.name} may precede the last write to volume "
                f"{disk.volume_name}, because its modification time ({image.modification_unix_us} "
                "us) lies in none of the `memory_saves` of `firn volume status --json`; restore "
                "the image of a save with its original time (`cp -p`), or boot the domain instead"
            )
