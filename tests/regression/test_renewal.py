"""The renewal of a generation keeps the guest running."""

import json
import time
import urllib.request

from support.block_io import make_pattern, open_export
from support.nbd_requests import wait_for_reply
from support.polling import wait_until
from support.units import MIB

DISK_MIB = 128
QUEUE_DEPTH = 4


def test_waiting_writes_continue_on_added_disks(start_cluster):
    cluster = start_cluster(
        server_count=3, disks_per_server=1, disk_size=f"{DISK_MIB}M", agent_count=1,
        settings={"controller.widening_interval": "1s", "controller.rebalance_interval": "0s"},
    )
    with open_export(cluster.attach_new_volume("data", "1G")["uri"]) as handle:
        for index in range(DISK_MIB):
            cookie = handle.aio_pwrite(make_pattern(1, index * MIB), index * MIB)
            while not (is_written := wait_for_reply(handle, cookie, 2)):
                if cluster.get_volume_status("data")["backpressure_reason"] == "cluster_full":
                    break
            if not is_written:
                break
        assert not is_written
        # Only the order of arrival leaves the last of these.
        cookies = [cookie] + [
            handle.aio_pwrite(make_pattern(seed, 0), index * MIB) for seed in range(QUEUE_DEPTH)
        ]
        for name in cluster.server_names:
            path = cluster.get_disk_path(f"{name}/added")
            cluster.run_command("disk", "add", name, path, "--size", "512M")
        assert all(wait_for_reply(handle, cookie, 60) for cookie in cookies)
        wait_until(lambda: cluster.get_volume_status("data")["generation"] > 1, "it has widened")
        assert handle.pread(MIB, index * MIB) == make_pattern(QUEUE_DEPTH - 1, 0)
        for offset in range(0, index * MIB, MIB):
            assert handle.pread(MIB, offset) == make_pattern(1, offset)


def test_guest_runs_on_while_a_full_etcd_prevents_the_renewal(start_cluster):
    cluster = start_cluster(
        server_count=3, agent_count=1, settings={"controller.widening_interval": "1s"}
    )
    url = f"http://{cluster.list_processes()['etcd0']['address']}/v3/maintenance/alarm"

    def change_alarm(action):
        body = json.dumps({"action": action, "memberID": 1, "alarm": "NOSPACE"}).encode()
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, body).close()

    with open_export(cluster.attach_new_volume("data", "1G", "--stripe-width", 3)["uri"]) as handle:
        cluster.inject_fault("pause", "controller0")
        cluster.run_command("volume", "set", "data", "--stripe-width", 6)
        cluster.inject_fault("pause", "agent0")
        cluster.inject_fault("resume", "controller0")
        log_path = cluster.directory / "logs/controller0.log"
        wait_until(lambda: "more columns" in log_path.read_text(), "the volume is widened")
        time.sleep(2)  # The controller labels the new columns.
        change_alarm("ACTIVATE")
        cluster.inject_fault("resume", "agent0")
        for _ in range(25):
            assert wait_for_reply(handle, handle.aio_pwrite(b"W" * 4096, 0), 30)
            time.sleep(0.2)
        assert cluster.get_volume_status("data")["generation"] == 1
        change_alarm("DEACTIVATE")
        wait_until(lambda: cluster.get_volume_status("data")["generation"] > 1, "it is renewed")
        handle.pwrite(b"W" * 4096, 0)
