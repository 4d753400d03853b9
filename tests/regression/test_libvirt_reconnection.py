"""`firn-libvirt-resume` must not compete with QEMU's own reconnection of a vhost-user-blk disk."""

import runpy
from pathlib import Path
from types import SimpleNamespace

import pytest

from support.command_line import REPOSITORY_DIRECTORY

SOCKET_PATH = Path("/run/firn/0123456789abcdef.sock")


@pytest.mark.parametrize("is_connected_meanwhile", [False, True])
def test_service_reconnects_only_a_disk_that_stays_unconnected(is_connected_meanwhile):
    def count_socket_entries():
        return {SOCKET_PATH.resolve(): 1 + (is_connected_meanwhile and 0.9 < sum(delays) < 1.1)}

    delays, reconnected_aliases = [], []
    module = runpy.run_path(str(REPOSITORY_DIRECTORY / "packaging/libvirt/firn_libvirt.py"))
    domain = module["Domain"](vhost_user_paths={"disk": SOCKET_PATH})
    module["reconnect_devices"].__globals__.update(
        time=SimpleNamespace(sleep=delays.append),
        count_socket_entries=count_socket_entries,
        list_started_domains=lambda: [domain],
        reconnect_device=lambda domain, alias_name, path: reconnected_aliases.append(alias_name),
    )
    module["reconnect_devices"]()
    assert reconnected_aliases == ([] if is_connected_meanwhile else ["disk"])
