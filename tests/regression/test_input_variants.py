"""Credentials and API bodies as editors and clients produce them."""

import json

from support.api_server import ApiServer
from support.block_io import run_tool

BYTE_ORDER_MARK = b"\xef\xbb\xbf"


def test_key_and_password_files_from_windows_are_read(small_cluster, tmp_path):
    config = small_cluster.read_config()
    key_path = small_cluster.directory / config["cluster"]["key_file"]
    key_path.write_bytes(BYTE_ORDER_MARK + key_path.read_bytes().replace(b"\n", b"\r\n"))
    assert {row["state"] for row in small_cluster.run_command("server", "list")} == {"up"}

    etcdctl = ["etcdctl", "--endpoints", config["etcd"]["endpoints"][0]]
    run_tool(*etcdctl, "user", "add", "root:example")
    run_tool(*etcdctl, "user", "grant-role", "root", "root")
    run_tool(*etcdctl, "auth", "enable")
    password_path = tmp_path / "password"
    password_path.write_bytes(BYTE_ORDER_MARK + b"example\r\n")
    config_path = small_cluster.directory / "authenticated.toml"
    config_path.write_text(small_cluster.config_path.read_text().replace(
        "[etcd]\n", f'[etcd]\nuser = "root"\npassword_file = "{password_path}"\n'))
    assert small_cluster.run_command("--config", config_path, "volume", "list") == []


def test_api_accepts_a_padded_token_and_names_the_fault_of_a_body(start_cluster, tmp_path):
    api = ApiServer(start_cluster(settings={"api.token_directory": str(tmp_path / "tokens")}))
    api.start()
    try:
        assert api.send_request(f" {api.administrator} ", "GET", "/volumes") == (200, [])
        for body, cause in (
            ('{"name": "Zürich"}'.encode("latin-1"), "UTF-8"),
            (b'{"name": "a",}', "column 14"),
            (b'{"name": "a", "size_bytes": 1e999}', "number overflow"),
            (b'{"name": "a", "size_bytes": 512, "name": "b"}', 'repeats the key "name"'),
            (b'{"name": "a", "labels": {"name": "x", "os": "y", "os": "z"}}', 'the key "os"'),
        ):
            connection = api.open_connection()
            connection.request("POST", "/v1/volumes", body,
                               {"Authorization": f"Bearer {api.administrator}"})
            response = connection.getresponse()
            assert response.status == 400 and cause in json.loads(response.read())["error"]
            connection.close()
    finally:
        api.stop()
