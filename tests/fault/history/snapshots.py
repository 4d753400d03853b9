"""What a client saw of snapshots, rollbacks and clones, for `check_history`."""

from dataclasses import dataclass, field

from fault.history.sectors import Runs


@dataclass
class Snapshot:
    """A successful `firn snapshot create` during one session, and the content that it had."""

    name: str
    session_name: str
    start_time: float
    end_time: float
    image: Runs


@dataclass
class Replacement:
    """A successful rollback of the detached volume, or its creation as a clone."""

    end_time: float
    image: Runs


@dataclass
class SnapshotHistory:
    snapshots: list[Snapshot] = field(default_factory=list)
    replacements: list[Replacement] = field(default_factory=list)  # In order.
