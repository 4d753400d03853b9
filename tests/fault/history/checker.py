"""Checks the sessions of one volume, which was empty before the first, against P1 to P6.

Each check uses only bounds that a client can prove, so scheduling delays cannot cause a violation.
"""

import bisect
import math
from dataclasses import dataclass
from typing import Optional

import numpy as np

from fault.history.sectors import expand_runs, format_write_id
from fault.history.session import Request, Session
from fault.history.snapshots import Replacement, Snapshot, SnapshotHistory
from fault.history.timeline import Timeline

UNDURABLE_BYTES_MAX = 256_000_000
UNDURABLE_SECONDS_MAX = 2.0


class Violation(AssertionError):
    def __init__(self, promise: str, session: Session, message: str):
        super().__init__(f"{promise} violated in session {session.name}: {message}")
        self.promise = promise


@dataclass
class Report:
    """What a history without violations contained."""

    session_count: int = 0
    unclean_recovery_count: int = 0
    recovered_epoch_check_count: int = 0
    reconnect_count: int = 0
    migration_count: int = 0
    failed_migration_count: int = 0
    acknowledged_write_count: int = 0
    acknowledged_bytes: int = 0
    checked_read_count: int = 0
    sync_count: int = 0
    status_sample_count: int = 0
    refused_request_count: int = 0
    stale_request_count: int = 0  # Issued to a writer after its successor had attached.
    snapshot_count: int = 0
    replacement_count: int = 0
    lost_write_count: int = 0
    lost_bytes_max: int = 0
    lost_seconds_max: float = 0.0


def check_history(
    sessions: list[Session],
    clock_skew_seconds: float = 0.0,
    snapshot_history: Optional[SnapshotHistory] = None,
) -> Report:
    """Raises Violation. `clock_skew_seconds` bounds the difference between recorders' clocks."""
    report = Report()
    snapshot_history = snapshot_history or SnapshotHistory()
    timeline: Optional[Timeline] = None
    attempts: list[Session] = []  # To attach after `timeline`, whether or not they succeeded.
    for session in sessions:
        if session.source_id is not None and session.image is not None:
            _check_migration(timeline, session, report)
        if not session.has_owned:
            continue
        if timeline is None or session.attachment_id != timeline.session.attachment_id:
            attempts.append(session)
        if session.image is None:
            continue
        replacements = [
            replacement for replacement in snapshot_history.replacements
            if (timeline.session.attach_time if timeline else 0) < replacement.end_time
            and replacement.end_time < session.attach_time
        ]
        if replacements:
            _check_replacement(replacements[-1], session, report)
            timeline = Timeline(session)
        elif timeline is None:
            if expand_runs(session.image).any():
                raise Violation("P4", session, "a new volume has sectors that are not zeros")
            timeline = Timeline(session)
        elif session.attachment_id == timeline.session.attachment_id:
            timeline.append_session(session, _check_reconnect(timeline, session))
            report.reconnect_count += 1
        else:
            _check_recovered_attachments(timeline, attempts, sessions)
            _check_recovery(timeline, attempts, report)
            timeline = Timeline(session)
        attempts = []
        for snapshot in snapshot_history.snapshots:
            if snapshot.session_name == session.name:
                _check_snapshot(timeline, snapshot, report)
        _check_reads(timeline, report)
        _check_refusals(session, report)
        _check_status_samples(timeline)
        _count_requests(session, report)
    _check_fencing(sessions, clock_skew_seconds, report)
    return report


def _check_replacement(replacement: Replacement, session: Session, report: Report) -> None:
    if session.image != replacement.image:
        raise Violation("P1", session, "the volume differs from the snapshot that it started from")
    report.replacement_count += 1


def _check_snapshot(timeline: Timeline, snapshot: Snapshot, report: Report) -> None:
    """A snapshot is a saved prefix with every write that was acknowledged before its command."""
    counts = timeline.count_mismatches(expand_runs(snapshot.image))
    first_position = timeline.get_acknowledged_position(snapshot.start_time)
    last_position = timeline.get_issued_position(snapshot.end_time)
    if 0 not in counts[first_position:last_position + 1]:
        raise Violation(
            "P1", timeline.session,
            f"snapshot {snapshot.name} equals no position from {first_position} to "
            f"{last_position}; position {np.argmin(counts)} differs in {min(counts)} sectors",
        )
    timeline.saved_position = max(timeline.saved_position, counts.index(0, first_position))
    report.snapshot_count += 1


def _find_prefixes(timeline: Timeline, session: Session) -> list[int]:
    """P1: returns the positions of `timeline` that equal the image of `session`, in order."""
    assert session.image is not None
    image = expand_runs(session.image)
    counts = timeline.count_mismatches(image)
    positions = [position for position, count in enumerate(counts) if count == 0]
    if positions:
        return positions
    nearest_position = int(np.argmin(counts))
    state = timeline.get_state(nearest_position)
    sector = np.flatnonzero(state != image)[0]
    raise Violation(
        "P1", session,
        f"the volume equals no prefix of {len(timeline.operations)} operations; the nearest has "
        f"{nearest_position} and differs in {counts[nearest_position]} sectors; sector {sector} "
        f"holds {format_write_id(image[sector])}, expected {format_write_id(state[sector])}",
    )


def _check_reconnect(timeline: Timeline, session: Session) -> int:
    """P4: an attachment that continues has lost nothing. Returns the position of `session`."""
    position = _find_prefixes(timeline, session)[-1]
    if position < timeline.get_acknowledged_position():
        raise Violation(
            "P4", session,
            f"attachment {session.attachment_id} continues at position {position}, but "
            f"acknowledged position {timeline.get_acknowledged_position()}",
        )
    return position


def _check_migration(timeline: Optional[Timeline], session: Session, report: Report) -> None:
    """P4: the destination serves all that the source acknowledged. P6: only an owner writes."""
    if timeline is None or timeline.session.attachment_id != session.source_id:
        raise Violation("P1", session, f"it serves after the end of source {session.source_id}")
    position = _find_prefixes(timeline, session)[-1]
    acknowledged_position = timeline.get_acknowledged_position(session.attach_time)
    if position < acknowledged_position:
        raise Violation(
            "P4", session,
            f"the migration continues at position {position}, but the source acknowledged "
            f"position {acknowledged_position}",
        )
    if session.has_owned:
        report.migration_count += 1
        return
    report.failed_migration_count += 1
    if writes := _select_writes(session.requests, math.inf):
        raise Violation("P6", session, f"{writes[0]} succeeded without ownership")
    _check_reads(Timeline(session), report)


def _check_recovery(timeline: Timeline, attempts: list[Session], report: Report) -> None:
    """P1, P2 and P3 for a new attachment, which the last of `attempts` has read."""
    session = attempts[-1]
    if session.generation <= timeline.session.generation:
        raise Violation("P6", session, f"generation {session.generation} did not increase")
    positions = _find_prefixes(timeline, session)
    if positions[-1] < timeline.saved_position:
        raise Violation(
            "P2", session,
            f"recovered position {positions[-1]}, but position {timeline.saved_position} "
            f"(epoch {timeline.saved_epoch}) was reported durable",
        )
    reporting_attempts = [
        attempt for attempt in attempts
        if attempt.recovered_attachment_id == timeline.session.attachment_id
    ]
    for attempt in reporting_attempts:
        _check_recovered_epoch(timeline, attempt, positions)
    report.recovered_epoch_check_count += bool(reporting_attempts)
    # A failed attempt, or a retry within one command, may have completed the recovery without
    # delivering its result. The first result then names the attachment of that attempt.
    first_result = attempts[0] if attempts[0].generation else session
    ended_cleanly = not reporting_attempts and first_result.recovered_epoch is None
    if ended_cleanly and positions[-1] < timeline.get_acknowledged_position():
        raise Violation(
            "P2", session,
            f"the attach reported no recovered_epoch, but recovered position {positions[-1]} of "
            f"{timeline.get_acknowledged_position()} acknowledged",
        )
    report.unclean_recovery_count += session.recovered_epoch is not None
    lost_writes = _select_writes(timeline.operations[positions[-1]:], math.inf)
    lost_bytes, lost_seconds = _check_undurable_writes(lost_writes, session, "lost")
    report.lost_write_count += len(lost_writes)
    report.lost_bytes_max = max(report.lost_bytes_max, lost_bytes)
    report.lost_seconds_max = max(report.lost_seconds_max, lost_seconds)


def _check_recovered_attachments(
    timeline: Timeline, attempts: list[Session], sessions: list[Session]
) -> None:
    """P2: a result names the attachment of `timeline`, or a later one that served no request."""
    previous = timeline.session
    generations = {session.attachment_id: session.generation for session in sessions}
    # The destination of a migration may end before its first root, and then has saved nothing.
    may_name_source = previous.source_id and not _select_writes(timeline.operations, math.inf)
    for attempt in attempts:
        recovered_id = attempt.recovered_attachment_id
        if attempt.recovered_epoch is None or recovered_id == previous.attachment_id:
            continue
        # The recorder cannot see the id of a failed attach, which has a generation of its own.
        generation = generations.get(recovered_id, previous.generation + 1)
        if may_name_source and generation < previous.generation:
            continue
        if not previous.generation < generation < attempt.generation or attempt.recovered_epoch:
            raise Violation(
                "P2", attempt,
                f"recovered_attachment_id={recovered_id} with recovered_epoch="
                f"{attempt.recovered_epoch} in generation {attempt.generation}, but attachment "
                f"{previous.attachment_id} of generation {previous.generation} served last",
            )


def _check_recovered_epoch(timeline: Timeline, session: Session, positions: list[int]) -> None:
    epoch = session.recovered_epoch
    assert epoch is not None
    if epoch < timeline.saved_epoch:
        raise Violation(
            "P2", session, f"recovered_epoch={epoch}, but epoch {timeline.saved_epoch} was durable"
        )
    for position in positions:
        # A prefix may end between the data of a FUA write and the end of its epoch.
        ends_with_fua = position > 0 and timeline.operations[position - 1].fua
        if timeline.epoch_min[position] - ends_with_fua <= epoch <= timeline.epoch_max[position]:
            return
    raise Violation(
        "P1", session,
        f"recovered_epoch={epoch}, but the recovered data has between "
        f"{timeline.epoch_min[positions[0]]} and {timeline.epoch_max[positions[-1]]} closed epochs",
    )


def _select_writes(operations: list[Request], time: float) -> list[Request]:
    """Returns the writes, trims and zeroes that were acknowledged before `time`."""
    return [
        operation for operation in operations
        if operation.modifies_data and operation.acknowledged and operation.reply_time < time
    ]


def _check_undurable_writes(
    writes: list[Request], session: Session, description: str
) -> tuple[int, float]:
    """P3 for writes that were undurable at the same time. Returns their bytes and time span."""
    if not writes:
        return 0, 0.0
    payload_bytes = sum(write.payload_bytes for write in writes)
    if payload_bytes > UNDURABLE_BYTES_MAX:
        raise Violation(
            "P3", session,
            f"{payload_bytes} acknowledged bytes were {description}; "
            f"the limit is {UNDURABLE_BYTES_MAX}",
        )
    oldest_write = min(writes, key=lambda write: write.reply_time)
    age_seconds = writes[-1].issue_time - oldest_write.reply_time
    if age_seconds >= UNDURABLE_SECONDS_MAX:
        raise Violation(
            "P3", session,
            f"{writes[-1]} was acknowledged at least {age_seconds:.3f} s after {oldest_write}, "
            f"which was {description}",
        )
    return payload_bytes, max(age_seconds, 0.0)


def _check_status_samples(timeline: Timeline) -> None:
    """P3 without a crash, and the numbering of epochs."""
    session = timeline.session
    for sample in session.samples:
        if sample.undurable_bytes > UNDURABLE_BYTES_MAX:
            raise Violation("P3", session, f"{sample} exceeds {UNDURABLE_BYTES_MAX} bytes")
        acknowledged_position = timeline.get_acknowledged_position(sample.start_time)
        epoch_min = timeline.epoch_min[acknowledged_position]
        epoch_max = timeline.epoch_max[timeline.get_issued_position(sample.end_time)]
        if not max(epoch_min, sample.durable_epoch) <= sample.acknowledged_epoch <= epoch_max:
            raise Violation(
                "P2", session, f"{sample}, but between {epoch_min} and {epoch_max} epochs closed"
            )
        # Everything after the end of the first undurable epoch is undurable.
        undurable_position = bisect.bisect_right(timeline.epoch_min, sample.durable_epoch)
        operations = timeline.operations[undurable_position:acknowledged_position]
        _check_undurable_writes(
            _select_writes(operations, sample.start_time), session, f"undurable at {sample}"
        )


def _check_reads(timeline: Timeline, report: Report) -> None:
    """P4: each sector holds the latest acknowledged write, or one concurrent with the read."""
    position = timeline.session_position
    state = timeline.get_state(position)
    for read in timeline.session.requests:
        if read.runs is None:
            continue
        acknowledged_position = timeline.get_acknowledged_position(read.issue_time)
        for operation in timeline.operations[position:acknowledged_position]:
            state[operation.sectors] = operation.write_id
        position = acknowledged_position
        write_ids = expand_runs(read.runs)
        invalid = write_ids != state[read.sectors]
        for write in timeline.operations[position:timeline.get_issued_position(read.reply_time)]:
            overlap = slice(
                max(write.sectors.start - read.first_sector, 0),
                max(write.sectors.stop - read.first_sector, 0),
            )
            invalid[overlap] &= write_ids[overlap] != np.uint64(write.write_id)
        if invalid.any():
            index = int(np.flatnonzero(invalid)[0])
            raise Violation(
                "P4", timeline.session,
                f"{read} returned {format_write_id(write_ids[index])} for sector "
                f"{read.first_sector + index}, expected "
                f"{format_write_id(state[read.first_sector + index])}",
            )
        report.checked_read_count += 1


def _check_refusals(session: Session, report: Report) -> None:
    """P5: no write is accepted after a refusal. P4: reads fail only when the attachment ends."""
    last_write: Optional[Request] = None
    for request in reversed(session.requests):
        if request.modifies_data and request.acknowledged:
            last_write = last_write or request
        if not request.refused:
            continue
        report.refused_request_count += 1
        # Reads and durable flushes wait, and may fail after later writes were acknowledged.
        may_wait = request.kind == "read" or (request.closes_epoch and session.durable_flush)
        if last_write and (not may_wait or last_write.issue_time > request.reply_time):
            raise Violation(
                "P4" if request.kind == "read" else "P5", session,
                f"{request} failed with {request.error}, but the later {last_write} succeeded",
            )


def _check_fencing(sessions: list[Session], clock_skew_seconds: float, report: Report) -> None:
    """P6: an attachment answers no request that was issued after its successor began to serve."""
    for session in sessions:
        successor_times = [
            other.attach_time for other in sessions
            if other.has_owned and other.generation > session.generation
            and other.attachment_id != session.attachment_id
        ]
        fence_time = min(successor_times, default=math.inf) + clock_skew_seconds
        for request in session.requests:
            if request.issue_time > fence_time:
                report.stale_request_count += 1
                if request.acknowledged:
                    raise Violation(
                        "P6", session, f"{request} succeeded after a later attach at {fence_time}"
                    )


def _count_requests(session: Session, report: Report) -> None:
    writes = _select_writes(session.requests, math.inf)
    report.session_count += 1
    report.acknowledged_write_count += len(writes)
    report.acknowledged_bytes += sum(write.payload_bytes for write in writes)
    report.sync_count += sum(sync.durable_epoch is not None for sync in session.syncs)
    report.status_sample_count += len(session.samples)
