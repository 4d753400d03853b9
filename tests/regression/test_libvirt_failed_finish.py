"""N1522. A migration's destination gets no volume after the source's guest has run again."""

import contextlib
import os
import select
import signal
import socket
import struct
import threading
import time
from pathlib import Path

import pytest

from integration.libvirt_host import LibvirtHost, run_libvirt
from integration.test_migration import configure_second_host
from regression.test_libvirt_hook import get_disk_xml
from support.known_bugs import check_promise, mark_known_bug
from support.polling import wait_until

pytestmark = pytest.mark.root
FINISH_PROCEDURE = 306  # REMOTE_PROC_DOMAIN_MIGRATE_FINISH3_PARAMS
HANDOVER_WAIT_SECONDS = 3


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(server_count=3, disks_per_server=1)


@pytest.fixture
def hosts(cluster):
    """Returns the source, on which `guest` runs, and the destination."""
    second_command_line = configure_second_host(cluster)
    cluster.run_command("volume", "create", "volume", "--size", "16M")
    with run_libvirt(cluster) as source, run_libvirt(second_command_line) as destination:
        source.define_empty_domain("guest", get_disk_xml(cluster, "volume"))
        source.run_virsh("start", "guest")
        wait_until(get_marker_path(source).exists, "the service guards the attachment")
        yield source, destination


def get_marker_path(host):
    return (host.directory / "run/firn-libvirt/volume.sock").resolve().with_suffix(".guarded")


def get_agents(cluster):
    status = cluster.get_volume_status("volume")
    return status["agent"], status["incoming_agent"]


def forward_until_finish_reply(listener, destination, before_disconnection):
    with listener.accept()[0] as client, socket.socket(socket.AF_UNIX) as server:
        server.connect(str(destination.directory / "run/libvirt/libvirt-sock"))
        while True:
            for sender in select.select([client, server], [], [])[0]:
                if not (header := sender.recv(4, socket.MSG_WAITALL)):
                    return
                body = sender.recv(struct.unpack(">I", header)[0] - 4, socket.MSG_WAITALL)
                if sender is server and struct.unpack_from(">i", body, 8)[0] == FINISH_PROCEDURE:
                    before_disconnection(client)
                    return
                (server if sender is client else client).sendall(header + body)


def interrupt_migration(source, destination, *options, before_disconnection=lambda client: None):
    proxy = LibvirtHost(source.directory / "proxy")
    (proxy.directory / "run/libvirt").mkdir(parents=True)
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(proxy.directory / "run/libvirt/libvirt-sock"))
        listener.listen()
        threading.Thread(
            target=forward_until_finish_reply, args=(listener, destination, before_disconnection),
            daemon=True,
        ).start()
        assert source.try_migration("guest", proxy, *options).returncode != 0


def migrate_without_finish_reply(source, destination, *options, **arguments):
    interrupt_migration(source, destination, *options, **arguments)
    assert [host.run_virsh("domstate", "guest") for host in (source, destination)] == (
        ["running"] * 2
    )


def submit_write(host):
    host.run_disk_command("guest", 0, "aio_write -q -P 3 0 4096")


def write_on_both_hosts(source, destination):
    source.run_disk_command("guest", 0, "write -P 2 0 4096")
    submit_write(destination)
    time.sleep(HANDOVER_WAIT_SECONDS)


def prevent_cancellation(host):
    host.wrap_program("firn", '[ "$2" = cancel-migration ] && exit 1')


def get_peer_process_id(connection):
    return struct.unpack("3i", connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]


@contextlib.contextmanager
def freeze_service(host):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(get_marker_path(host).with_suffix(".guard")))
        process_id = get_peer_process_id(connection)
    assert b"resume-guests" in Path(f"/proc/{process_id}/cmdline").read_bytes()
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGKILL)  # The host restarts it.


@pytest.mark.backports
@pytest.mark.parametrize("options", [(), ("--p2p",)])
def test_resumed_source_keeps_its_volume_and_migrates_again(cluster, hosts, options):
    source, destination = hosts
    prevent_cancellation(source)
    migrate_without_finish_reply(source, destination, *options)
    write_on_both_hosts(source, destination)
    assert get_agents(cluster) == ("agent0", "agent1")
    source.wrap_program("firn", "")
    wait_until(lambda: get_agents(cluster) == ("agent0", None), "the service cancels")
    source.run_disk_command("guest", 0, "write -P 2 4096 4096")
    assert cluster.get_volume_status("volume")["written_bytes"] == 8192

    marker_path = get_marker_path(source)
    destination.run_virsh("destroy", "guest")
    result = source.try_migration("guest", destination, *options)
    assert result.returncode == 0, result.stderr
    wait_until(lambda: get_agents(cluster) == ("agent1", None), "the source detaches")
    wait_until(lambda: not list(marker_path.parent.glob("*.guard*")), "the guard is removed")


def test_resumed_source_keeps_its_volume_when_it_is_paused_again(cluster, hosts):
    source, destination = hosts
    prevent_cancellation(source)
    migrate_without_finish_reply(source, destination)
    source.run_virsh("suspend", "guest")
    write_on_both_hosts(source, destination)
    assert get_agents(cluster)[0] == "agent0"


def test_resumed_source_keeps_its_volume_while_the_service_does_not_answer(cluster, hosts):
    source, destination = hosts
    with freeze_service(source):
        migrate_without_finish_reply(source, destination)
        write_on_both_hosts(source, destination)
        assert get_agents(cluster) == ("agent0", "agent1")
    wait_until(lambda: get_agents(cluster) == ("agent0", None), "the next service cancels")


@pytest.mark.backports
def test_destination_that_writes_before_the_resume_keeps_the_volume(cluster, hosts):
    source, destination = hosts
    migrate_without_finish_reply(
        source, destination,
        before_disconnection=lambda _: destination.run_disk_command("guest", 0, "write 0 4096"),
    )
    time.sleep(HANDOVER_WAIT_SECONDS)
    status = cluster.get_volume_status("volume")
    assert (status["agent"], status["written_bytes"]) == ("agent1", 4096)


def test_migration_of_a_resumed_guest_is_not_cancelled(cluster, hosts):
    """The status file changes while the incoming attachment is confirmed."""
    source, destination = hosts
    source.run_virsh("suspend", "guest")
    source.run_virsh("resume", "guest")
    status_path = source.directory / "run/libvirt/qemu/guest.xml"
    destination.wrap_program("firn", f"""
        [ "$2" = confirm-migration ] && firn "$@" && touch {status_path} && exec sleep 3""")
    result = source.try_migration("guest", destination)
    assert result.returncode == 0, result.stderr
    wait_until(lambda: get_agents(cluster) == ("agent1", None), "the source detaches")


@pytest.mark.backports
@pytest.mark.parametrize("is_paused", [False, True])
def test_destination_takes_the_volume_from_an_unconfirmed_source(cluster, hosts, is_paused):
    """virsh ends after the Finish call, so libvirt neither resumes nor ends the source."""
    source, destination = hosts
    if is_paused:
        source.run_virsh("suspend", "guest")

    def kill_virsh(client):
        os.kill(get_peer_process_id(client), signal.SIGKILL)

    interrupt_migration(source, destination, before_disconnection=kill_virsh)
    wait_until(lambda: "None" in source.try_virsh("domjobinfo", "guest").stdout, "the job ends")
    if is_paused:
        destination.run_virsh("resume", "guest")
    submit_write(destination)
    wait_until(lambda: get_agents(cluster) == ("agent1", None), "the destination has the volume")
    assert source.run_virsh("domstate", "guest") == "paused"


@mark_known_bug("N1590", is_deterministic=True)
def test_resumed_source_keeps_its_volume_without_a_guard(cluster, hosts):
    """The marker is missing if the service has not run since the start of the guest."""
    source, destination = hosts
    with freeze_service(source):
        get_marker_path(source).unlink()
        migrate_without_finish_reply(source, destination)
        source.run_disk_command("guest", 0, "write -P 2 0 4096")
        submit_write(destination)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: get_agents(cluster)[0] == "agent1", "the handover", 30)
        check_promise(get_agents(cluster)[0] == "agent0", "the outdated guest has the volume")
