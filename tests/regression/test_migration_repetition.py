"""A repeated attach for a migration whose destination has written."""

from support.block_io import open_export, write_pattern
from support.known_bugs import check_promise, mark_known_bug
from support.units import MIB


# A fix needs a request id here, because a new request with the same arguments must be refused.
@mark_known_bug("N355", is_deterministic=True)
def test_attach_for_a_migration_is_repeatable_after_the_first_write(small_cluster):
    cluster = small_cluster
    source_id = cluster.attach_new_volume("data", "1M")["attachment_id"]
    attach = ["volume", "attach", "data", "--agent", "agent1", "--migrate-from", source_id]
    incoming = cluster.run_command(*attach)
    with open_export(incoming["uri"]) as handle:
        write_pattern(handle, 1, MIB)
    exit_status, stdout, stderr = cluster.start_command(*attach).wait_for_output()
    check_promise("cannot migrate" not in stderr, stderr)
    assert exit_status == 0 and incoming["attachment_id"] in stdout
