"""N990, N991: a site's etcd returns to the time when that site was a standby."""

import json
import os

from formats.etcd_keys import read_keys
from integration.test_monitoring import find_free_address
from support.etcd_recovery import replace_etcd, run_etcdctl, save_etcd_snapshot
from support.mirrors import (
    enable_mirror, get_mirror, read_volume, start_sites, wait_for_copy, write_volume,
)
from support.polling import wait_until
from support.units import KIB, MIB

VOLUME_BYTES = 16 * MIB


def start_mirror(start_cluster):
    first, second = start_sites(start_cluster)
    first.run_command("volume", "create", "disk", "--size", VOLUME_BYTES)
    write_volume(first, "disk", os.urandom(VOLUME_BYTES))
    enable_mirror(first, "disk")
    wait_for_copy(second, "disk")
    return first, second


def read_mirror_record(site):
    """Returns its key and its value."""
    return next(item for item in read_keys(site)[0].items() if item[0].endswith("/mirrors/disk"))


def wait_for_refusal(site) -> str:
    """Repeats a promotion, which must fail each time, until the other site answers."""
    def get_refusal():
        error = site.run_refused_command("mirror", "promote", "disk", "--yes")
        return "Connection refused" not in error and error

    return wait_until(get_refusal, "the other site listens")


def test_transfer_does_not_resume_on_rolled_back_content(start_cluster):
    first, second = start_mirror(start_cluster)
    first.inject_fault("kill", "controller0")
    first.run_command("site", "set", "remote", "--bandwidth-limit", "1MiB")
    data = os.urandom(VOLUME_BYTES)
    write_volume(first, "disk", data)
    first.inject_fault("restart", "controller0")

    def read_offset():
        progress = json.loads(read_mirror_record(second)[1])["progress"]
        return progress and progress["offsets"][0]

    assert 0 < wait_until(read_offset, "progress beyond offset 0 is recorded") < VOLUME_BYTES
    first.inject_fault("kill", "controller0")
    volume_key = read_mirror_record(second)[0].replace("/mirrors/", "/volumes/")
    mark = json.loads(read_keys(second)[0][volume_key])["import"]
    mirror_key, old_mirror = read_mirror_record(second)
    second.run_command("mirror", "promote", "disk", "--force", "--yes")

    # What a restore and a rebuild leave if the promotion has written no root without the mark.
    second.inject_fault("kill", "controller0")
    volume = json.loads(read_keys(second)[0][volume_key]) | {"import": mark}
    run_etcdctl(second, "put", volume_key, json.dumps(volume))
    run_etcdctl(second, "put", mirror_key, old_mirror)
    first.run_command("site", "set", "remote", "--bandwidth-limit", "0")
    for site in (second, first):
        site.inject_fault("restart", "controller0")
    wait_for_copy(second, "disk")
    second.run_command("mirror", "promote", "disk", "--force", "--yes")
    assert read_volume(second, "disk") == data


def test_promoted_site_stays_primary_on_old_etcd(start_cluster):
    first, second = start_mirror(start_cluster)
    first.run_command("mirror", "demote", "disk")
    etcd_copy = save_etcd_snapshot(second)
    # Its first round then does not reach the other site.
    first.inject_fault("kill", "controller0")
    second.run_command("mirror", "promote", "disk", "--force", "--yes")
    write_volume(second, "disk", b"next" * KIB)
    address = second.run_command("site", "list")[0]["addresses"][0]
    second.run_command("site", "set", "remote", "--address", find_free_address())
    replace_etcd(second, etcd_copy)
    for site in (first, second):
        site.inject_fault("restart", "controller0")
    assert "not promoted" in wait_for_refusal(first)
    second.run_command("metadata", "rebuild", "--yes")
    wait_until(lambda: get_mirror(second, "disk")["role"] == "primary", "the role is corrected")
    assert "has the role primary" in wait_for_refusal(first)
    second.run_command("site", "set", "remote", "--address", address)
    wait_for_copy(second, "disk")
    first.run_command("mirror", "promote", "disk", "--force", "--yes")
    assert read_volume(first, "disk")[:4 * KIB] == b"next" * KIB
