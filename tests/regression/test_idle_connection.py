"""N820: an agent sleeps while its client sends nothing."""

import os
import time
from pathlib import Path

from support.vhost_user import open_device

IDLE_SECONDS = 2


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def test_idle_vhost_user_connection_does_not_occupy_a_core(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1, agent_count=1)
    cluster.run_command("volume", "create", "volume", "--size", "128M")
    attachment = cluster.run_command("volume", "attach", "volume", "--protocol", "vhost-user-blk")
    pid = cluster.list_processes()["agent0"]["pid"]
    with open_device(attachment["socket_path"]) as driver:
        assert driver.run_request("read", 0, bytearray(512)) == 0
        start_seconds = read_cpu_seconds(pid)
        time.sleep(IDLE_SECONDS)
        assert read_cpu_seconds(pid) - start_seconds < IDLE_SECONDS / 4
