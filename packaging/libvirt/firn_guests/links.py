"""The files in LINK_DIRECTORY: each volume's link, the domain that owns it, and their locks."""

import contextlib
import dataclasses
import fcntl
import json
from pathlib import Path
from typing import Any, Iterator, Optional, TextIO

from firn_guests.programs import HookError

LINK_DIRECTORY = Path("/run/firn-libvirt")


@dataclasses.dataclass
class Owner:
    """The domain that uses a volume's link, and the attachment behind that link."""

    domain_name: str
    domain_uuid: str
    attachment_id: str
    # The attachment was opened for a migration, which its detach may cancel. A save clears this.
    is_incoming: bool = False
    is_prepared: bool = True  # If true, libvirt will call the `release` hook.
    open_time: float = 0  # Distinguishes a repeated migration, which gets the same attachment.
    has_ended_unsaved: bool = False  # The guest ran on after any image of its memory.
    is_released: bool = False  # The QEMU process has ended, so anyone may repeat the detach.


def get_link_path(volume_name: str) -> Path:
    return LINK_DIRECTORY / f"{volume_name}.sock"


def get_owner_path(volume_name: str) -> Path:
    return LINK_DIRECTORY / f"{volume_name}.owner"


def get_plugged_path(volume_name: str) -> Path:
    return LINK_DIRECTORY / f"{volume_name}.plugged"


def create_link_directory() -> None:
    LINK_DIRECTORY.mkdir(exist_ok=True)
    LINK_DIRECTORY.chmod(0o711)


@contextlib.contextmanager
def lock_file(file_name: str) -> Iterator[TextIO]:
    create_link_directory()
    path = LINK_DIRECTORY / file_name
    path.touch(0o600)
    with path.open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield file


def lock_volume(volume_name: str) -> contextlib.AbstractContextManager[TextIO]:
    """libvirt runs the hooks of different domains concurrently."""
    return lock_file(f"{volume_name}.lock")


def read_owner(volume_name: str) -> Optional[Owner]:
    try:
        return Owner(**json.loads(get_owner_path(volume_name).read_text()))
    except FileNotFoundError:
        return None


def write_json(path: Path, value: Any) -> None:
    """Replaces `path`, a file in LINK_DIRECTORY, atomically."""
    create_link_directory()
    temporary_path = path.with_suffix(".temporary")
    temporary_path.write_text(json.dumps(value))
    temporary_path.rename(path)


def write_owner(volume_name: str, owner: Owner) -> None:
    write_json(get_owner_path(volume_name), dataclasses.asdict(owner))


def list_owners() -> dict[str, Owner]:
    owners = {path.stem: read_owner(path.stem) for path in LINK_DIRECTORY.glob("*.owner")}
    return {volume_name: owner for volume_name, owner in owners.items() if owner}


def make_in_use_error(volume_name: str, owner: Owner) -> HookError:
    return HookError(
        f"volume {volume_name} is in use by domain {owner.domain_name}; stop that domain, "
        f"or remove {get_owner_path(volume_name)} if its QEMU process has ended"
    )


def update_owner(volume_name: str, owner: Owner, **changes: Any) -> Owner:
    """Stores nothing unless `owner` is current."""
    updated = dataclasses.replace(owner, **changes)
    with lock_volume(volume_name):
        if read_owner(volume_name) == owner:
            write_owner(volume_name, updated)
    return updated


def list_domain_owners(uuid: str) -> dict[str, Owner]:
    return {name: owner for name, owner in list_owners().items() if owner.domain_uuid == uuid}
