"""N1198: a site's address with a space was stored, and never used."""

from support.mirrors import start_sites


def test_addresses_are_trimmed_or_refused(start_cluster):
    site, _ = start_sites(start_cluster)
    site.run_command("site", "set", "remote", "--address", "127.0.0.1:1, [::1]:2\r")
    assert site.run_command("site", "list")[0]["addresses"] == ["127.0.0.1:1", "[::1]:2"]
    for text in ("localhost:1 localhost:2", "localhost:1;localhost:2", "localhost: 1", "::1"):
        assert "HOST:PORT" in site.run_refused_command("site", "set", "remote", "--address", text)
