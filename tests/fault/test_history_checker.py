"""The checker accepts what the promises allow, and rejects each kind of violation."""

import math
import subprocess

import nbd
import numpy as np
import pytest

from fault.history import sectors
from fault.history.checker import Violation, check_history
from fault.history.connection import RecordingConnection
from fault.history.session import Request, Session, SessionLog, StatusSample, Sync, load_sessions
from fault.history.snapshots import Replacement, Snapshot, SnapshotHistory
from fault.history.workload import RequestGenerator, Workload
from support.polling import wait_until

SECTOR_COUNT = 65536


def make_write(write_id, first_sector, sector_count=8, **values):
    return Request("write", first_sector, sector_count, write_id=write_id, **values)


def make_image(writes):
    state = np.zeros(SECTOR_COUNT, dtype=np.uint64)
    for write in writes:
        state[write.sectors] = write.write_id
    return sectors.compress_runs(state)


def make_session(requests, interval_seconds=0.01, **values):
    """Returns a first session in which each request is answered before the next is issued."""
    for index, request in enumerate(requests):
        request.issue_time = (index + 1) * interval_seconds
        request.reply_time = request.issue_time + interval_seconds / 2
    return Session(
        attach_time=0, attachment_id=1, generation=1, image=make_image([]), requests=requests,
        **values,
    )


def make_recovery(writes, recovered_epoch=0, generation=2, attachment_id=None, attach_time=1000):
    return Session(
        attach_time=attach_time, attachment_id=attachment_id or generation, generation=generation,
        recovered_epoch=recovered_epoch, image=make_image(writes),
        recovered_attachment_id=None if recovered_epoch is None else generation - 1,
    )


def assert_violation(promise, *sessions):
    with pytest.raises(Violation) as raised:
        check_history(list(sessions))
    assert raised.value.promise == promise, raised.value


@pytest.fixture
def writes():
    return [make_write(1, 0), make_write(2, 4), make_write(3, 100), make_write(4, 200)]


@pytest.mark.parametrize("length", range(5))
def test_accepts_every_prefix(writes, length):
    report = check_history([make_session(writes), make_recovery(writes[:length])])
    assert report.lost_write_count == 4 - length


def check_snapshot(writes, snapshot_writes, recovered_writes):
    """The command starts after the second write is acknowledged, and ends before the fourth."""
    snapshot = Snapshot("snapshot", "first", 0.027, 0.037, make_image(snapshot_writes))
    sessions = [make_session(writes, name="first"), make_recovery(recovered_writes)]
    return check_history(sessions, snapshot_history=SnapshotHistory([snapshot]))


@pytest.mark.parametrize("length", [2, 3])
def test_accepts_snapshot_of_concurrent_prefix(writes, length):
    assert check_snapshot(writes, writes[:length], writes[:length]).snapshot_count == 1


@pytest.mark.parametrize("indexes", [[0], [0, 2], [0, 1, 2, 3]])
def test_rejects_snapshot_that_is_stale_torn_or_too_new(writes, indexes):
    with pytest.raises(Violation, match="snapshot equals no position"):
        check_snapshot(writes, [writes[index] for index in indexes], writes)


def test_rejects_recovery_below_snapshot(writes):
    with pytest.raises(Violation, match="P2"):
        check_snapshot(writes, writes[:3], writes[:2])


def test_requires_the_content_of_a_rollback(writes):
    history = SnapshotHistory(replacements=[Replacement(500, make_image(writes[1:2]))])
    check_history([make_session(writes), make_recovery(writes[1:2])], snapshot_history=history)
    with pytest.raises(Violation, match="differs from the snapshot"):
        check_history([make_session(writes), make_recovery(writes)], snapshot_history=history)


def test_rejects_dropped_write(writes):
    assert_violation("P1", make_session(writes), make_recovery(writes[:2] + writes[3:]))


def test_rejects_dropped_trim(writes):
    requests = writes[:3] + [Request("trim", 100, 1)] + writes[3:]
    assert_violation("P1", make_session(requests), make_recovery(writes))


def test_rejects_torn_write(writes):
    assert_violation(
        "P1", make_session(writes), make_recovery(writes[:3] + [make_write(4, 200, 7)])
    )


def test_rejects_reordered_writes(writes):
    assert_violation("P1", make_session(writes), make_recovery([writes[1], writes[0]]))


@pytest.mark.parametrize("length", [1, 3])
def test_rejects_change_of_served_prefix(writes, length):
    assert_violation(
        "P1", make_session(writes), make_recovery(writes[:2]),
        make_recovery(writes[:length], generation=3),
    )


def test_unknown_recovered_attachment_must_be_a_failed_attach(writes):
    def make_result(generation, recovered_epoch):
        session = make_recovery(writes[:2], recovered_epoch, generation)
        session.recovered_attachment_id = "unknown"
        return session

    check_history([make_session(writes), make_result(3, 0)])
    assert_violation("P2", make_session(writes), make_result(2, 0))
    assert_violation("P2", make_session(writes), make_result(3, 1))


def test_rejects_recovered_attachment_that_precedes_the_last_one(writes):
    last = make_recovery(writes, generation=4, attach_time=2000)
    last.recovered_attachment_id = 1
    assert_violation("P2", make_session(writes), make_recovery(writes), last)


def test_rejects_recovered_epoch_that_contradicts_data(writes):
    session = make_session([writes[0], Request("flush"), writes[1], Request("flush"), writes[2]])
    check_history([session, make_recovery(writes[:2], recovered_epoch=1)])
    assert_violation("P1", session, make_recovery(writes[:2], recovered_epoch=0))
    assert_violation("P1", session, make_recovery(writes[:1], recovered_epoch=2))


@pytest.mark.parametrize("evidence", [
    {"durable_flush": True},
    {"samples": [StatusSample(0.036, 0.037, 1, 1, 0)]},
    {"syncs": [Sync(0.026, 0.027, 1)]},
], ids=["durable_flush", "durable_epoch", "sync"])
def test_rejects_loss_of_saved_write(writes, evidence):
    session = make_session(writes[:2] + [Request("flush")] + writes[2:], **evidence)
    check_history([session, make_recovery(writes[:2], recovered_epoch=1)])
    assert_violation("P2", session, make_recovery(writes[:1], recovered_epoch=1))


def test_rejects_loss_after_clean_end(writes):
    assert_violation("P2", make_session(writes), make_recovery(writes[:3], recovered_epoch=None))


def test_rejects_loss_within_attachment(writes):
    check_history([make_session(writes), make_recovery(writes, None, attachment_id=1)])
    assert_violation("P4", make_session(writes), make_recovery(writes[:3], None, attachment_id=1))


def test_rejects_loss_of_too_many_bytes():
    writes = [make_write(index + 1, 0, 50_000) for index in range(10)]
    assert check_history([make_session(writes), make_recovery([])]).lost_bytes_max == 256_000_000
    assert_violation("P3", make_session(writes + [make_write(11, 0, 1)]), make_recovery([]))


def test_rejects_loss_of_too_old_write(writes):
    session = make_session(writes, interval_seconds=1.0)
    check_history([session, make_recovery(writes[:1])])
    assert_violation("P3", session, make_recovery([]))


def test_rejects_acknowledgement_beyond_age_limit_without_crash(writes):
    session = make_session([Request("flush")] + writes, interval_seconds=1.0)
    session.samples = [StatusSample(9, 9, 1, 1, 0)]
    check_history([session])
    session.samples = [StatusSample(9, 9, 1, 0, 0)]
    assert_violation("P3", session)


@pytest.mark.parametrize("write_id", [1, 3, sectors.ZERO_ID, sectors.CORRUPT_ID])
def test_rejects_stale_misdirected_or_corrupt_read(writes, write_id):
    check_history([make_session(writes + [Request("read", 4, 2, runs=[[2, 2]])])])
    read = Request("read", 4, 2, runs=[[2, 1], [write_id, 1]])
    assert_violation("P4", make_session(writes + [read]))


@pytest.mark.parametrize("write_id", [1, 2])
def test_accepts_either_value_during_concurrent_write(writes, write_id):
    session = make_session(writes[:2] + [Request("read", 4, 1, runs=[[write_id, 1]])])
    writes[1].reply_time = math.inf
    assert check_history([session]).checked_read_count == 1


def test_rejects_write_accepted_after_refusal(writes):
    writes[3].error = "EIO"
    assert check_history([make_session(writes)]).refused_request_count == 1
    writes[1].error = "EIO"
    assert_violation("P5", make_session(writes))


def test_rejects_answer_of_stale_writer(writes):
    session = make_session(writes + [Request("read", 200, 1, runs=[[4, 1]])])
    check_history([session, make_recovery(writes, attach_time=0.051)])
    assert_violation("P6", session, make_recovery(writes, attach_time=0.049))


def test_sector_decoding_detects_every_changed_byte_and_misdirection():
    payload = bytearray(sectors.make_payload(7, 10, 1))
    assert sectors.decode_sectors(payload, 10).tolist() == [7]
    assert sectors.decode_sectors(payload, 11).tolist() == [sectors.CORRUPT_ID]
    for intact_sector in (payload, bytearray(512)):
        for index in range(512):
            damaged_sector = intact_sector.copy()
            damaged_sector[index] ^= 1
            assert sectors.decode_sectors(damaged_sector, 10).tolist() == [sectors.CORRUPT_ID]


@pytest.fixture
def nbdkit_uri(tmp_path):
    """An export that executes requests in order."""
    socket_path, pid_path = tmp_path / "s", tmp_path / "pid"
    command = ["nbdkit", "-f", "-t", "1", "-U", socket_path, "-P", pid_path, "memory", "64M"]
    with subprocess.Popen(command) as process:
        try:
            wait_until(pid_path.exists, "nbdkit listens")
            yield f"nbd+unix:///?socket={socket_path}"
        finally:
            process.kill()


def record_session(uri, directory, generation, request_count):
    log = SessionLog(directory / f"{generation}.jsonl")
    connection = RecordingConnection(uri, log)
    log.append_event(
        "session", attach_time=connection.last_reply_time, attachment_id=generation,
        generation=generation, image=connection.read_image(),
    )
    generator = RequestGenerator(Workload(), connection.sector_count, seed=generation)
    for _ in range(request_count):
        connection.issue_request(generator.generate_request())
        while connection.in_flight_count >= 24:
            connection.poll_socket(1)
    connection.wait_for_replies()
    connection.close()
    log.close()
    return log.session


def test_recorded_history_of_reference_server(nbdkit_uri, tmp_path):
    record_session(nbdkit_uri, tmp_path, 1, 2000)
    session = record_session(nbdkit_uri, tmp_path, 2, 2000)
    record_session(nbdkit_uri, tmp_path, 3, 0)
    report = check_history(load_sessions([tmp_path]))
    assert report.checked_read_count > 500 and report.acknowledged_write_count > 2000

    last_write = [request for request in session.requests if request.payload_bytes > 512][-1]
    handle = nbd.NBD()
    handle.connect_uri(nbdkit_uri)
    handle.pwrite(bytes(512), last_write.first_sector * 512)
    handle.shutdown()
    record_session(nbdkit_uri, tmp_path, 4, 0)
    assert_violation("P1", *load_sessions([tmp_path]))


def test_migration_must_continue_from_every_acknowledged_write():
    writes = [make_write(1, 0), make_write(2, 8)]
    source = make_session(writes)

    def make_destination(visible_writes, **values):
        return Session(attach_time=10, attachment_id=2, generation=2, source_id=1,
                       image=make_image(visible_writes), **values)

    assert check_history([source, make_destination(writes)]).migration_count == 1
    assert_violation("P4", source, make_destination(writes[:1]))
    assert_violation("P4", source, make_destination(writes[:1], has_owned=False))
    write = make_write(3, 0, issue_time=11, reply_time=12)
    assert_violation("P6", source, make_destination(writes, has_owned=False, requests=[write]))
