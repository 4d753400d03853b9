"""`firn-libvirt-resume` must not compete with QEMU's own reconnection of a vhost-user-blk disk."""

from pathlib import Path
from types import SimpleNamespace

import pytest

from firn_guests import reconnection
from firn_guests.domain_xml import Domain
from regression.test_libvirt_resume_state import replace_functions

SOCKET_PATH = Path("/run/firn/0123456789abcdef.sock")


@pytest.mark.parametrize("is_connected_meanwhile", [False, True])
def test_service_reconnects_only_a_disk_that_stays_unconnected(monkeypatch, is_connected_meanwhile):
    def count_socket_entries():
        return {SOCKET_PATH.resolve(): 1 + (is_connected_meanwhile and 0.9 < sum(delays) < 1.1)}

    delays, reconnected_aliases = [], []
    domain = Domain(vhost_user_paths={"disk": SOCKET_PATH})
    replace_functions(
        monkeypatch, reconnection,
        time=SimpleNamespace(sleep=delays.append),
        count_socket_entries=count_socket_entries,
        list_started_domains=lambda: [domain],
        reconnect_device=lambda domain, alias_name, path: reconnected_aliases.append(alias_name),
    )
    reconnection.reconnect_devices()
    assert reconnected_aliases == ([] if is_connected_meanwhile else ["disk"])
