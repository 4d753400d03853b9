"""The record that keeps the data of a deleted volume for its clones."""

from support.api_server import write_volume


def test_commands_refuse_the_record_of_a_deleted_parent(small_cluster, tmp_path):
    cluster = small_cluster
    cluster.run_command("volume", "create", "template", "--size", "1M")
    name = f".deleted-{cluster.get_volume_status('template')['id']}"
    write_volume(cluster, "template", 1)
    cluster.run_command("snapshot", "create", "template@first")
    cluster.run_command("volume", "clone", "template@first", "guest")
    cluster.run_command("volume", "delete", "template", "--yes")
    for command, *arguments in (
        ["salvage", "copy"], ["attach"], ["export", tmp_path / "image"], ["resize", "--size", "2M"]
    ):
        assert "clones" in cluster.run_refused_command("volume", command, name, *arguments)
