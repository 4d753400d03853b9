"""The error of an attach whose column has one copy left, which has restarted alone."""

import re

from support.block_io import open_export, verify_pattern, write_pattern
from support.units import MIB


def test_failed_attach_names_the_command_that_trusts_an_unproven_copy(start_cluster):
    cluster = start_cluster(server_count=5, disks_per_server=1, agent_count=1,
                            settings={"agent.recovery_timeout": "4s"})
    cluster.run_command("volume", "create", "data", "--size", "4M", "--stripe-width", 3)
    disks = cluster.get_volume_status("data")["columns"][0]["disks"]
    intact, wiped, absent = (disk["name"] for disk in disks)
    cluster.inject_fault("kill", absent.split("/")[0])
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        write_pattern(handle, 1, MIB)
    cluster.detach_volume("data")
    cluster.inject_fault("wipe", wiped)
    cluster.inject_faults("restart", [name.split("/")[0] for name in (wiped, intact)])

    message = cluster.run_refused_command("volume", "attach", "data")
    pattern = r"do not respond: ([^.]*)\..* unproven: ([^.]*)\..*`firn (disk [^`]*)`"
    match = re.search(pattern, message)
    assert match, message
    silent, unproven, command = match.groups()
    assert wiped in silent and intact not in silent
    assert intact in unproven and wiped not in unproven
    cluster.run_command(*command.split())
    cluster.wait_for_redundancy()
    with open_export(cluster.run_command("volume", "attach", "data")["uri"]) as handle:
        verify_pattern(handle, 1, MIB)
