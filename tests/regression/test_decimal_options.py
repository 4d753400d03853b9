"""N1171: an integer option with a leading zero was read as octal."""


def test_integer_with_leading_zero_is_decimal(start_cluster):
    cluster = start_cluster(server_count=3, disks_per_server=1)
    cluster.run_command("project", "create", "tenant", "--snapshot-limit", "010")
    assert cluster.run_command("project", "status", "tenant")["snapshot_limit"] == 10
