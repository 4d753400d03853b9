"""The renewal of a generation keeps the guest running."""

from support.block_io import make_pattern, open_export
from support.nbd_requests import wait_for_reply
from support.units import MIB

DISK_MIB = 128
QUEUE_DEPTH = 4


def test_waiting_writes_continue_on_added_disks(start_cluster):
    cluster = start_cluster(
        server_count=3, disks_per_server=1, disk_size=f"{DISK_MIB}M", agent_count=1,
        settings={"controller.widening_interval": "1s"},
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
        assert cluster.get_volume_status("data")["generation"] > 1
        assert handle.pread(MIB, index * MIB) == make_pattern(QUEUE_DEPTH - 1, 0)
        for offset in range(0, index * MIB, MIB):
            assert handle.pread(MIB, offset) == make_pattern(1, offset)
