"""`firn top`, and the exporter, alert rules and dashboard with a real Prometheus."""

import contextlib
import json
import math
import os
import re
import select
import socket
import subprocess
import termios
import threading
import urllib.parse
import urllib.request
from pathlib import Path

import pytest

from support.block_io import open_export, run_tool
from support.command_line import REPOSITORY_DIRECTORY, get_binary_path
from support.polling import wait_until

MONITORING_DIRECTORY = REPOSITORY_DIRECTORY / "packaging/monitoring"
REQUEST_BYTES = 16384
IO_URING_ENTER = "426"
IORING_ENTER_NO_IOWAIT = 1 << 7
CLEAR_SCREEN = b"\x1b[H\x1b[2J"


def find_free_address():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


@contextlib.contextmanager
def run_process(*command):
    with subprocess.Popen([str(argument) for argument in command]) as process:
        try:
            yield process
        finally:
            process.kill()


def run_exporter(cluster, address):
    return run_process(get_binary_path(), "exporter", "--config", cluster.config_path,
                       "--listen", address, "--interval", "200ms")


@contextlib.contextmanager
def run_load(uri):
    """Writes, flushes and reads one request at a time."""
    stopped = threading.Event()

    def send_requests():
        with open_export(uri) as handle:
            for index in range(10**9):
                if stopped.wait(0.002):
                    return
                handle.pwrite(b"W" * REQUEST_BYTES, index % 256 * REQUEST_BYTES)
                handle.flush()
                handle.pread(REQUEST_BYTES, (index + 128) % 256 * REQUEST_BYTES)

    thread = threading.Thread(target=send_requests)
    thread.start()
    try:
        yield
    finally:
        stopped.set()
        thread.join()


def fetch_text(url):
    """Returns an empty string until the server is ready."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
            return response.read().decode()
    except OSError:
        return ""


def wait_for_metrics(address, line):
    def find_line():
        text = fetch_text(f"http://{address}/metrics")
        return line in text.splitlines() and text

    return wait_until(find_line, f"the metrics contain `{line}`")


def test_alert_rules_fire_for_faults_only():
    run_tool("promtool", "check", "rules", MONITORING_DIRECTORY / "alerts.yml")
    run_tool("promtool", "test", "rules", Path(__file__).with_name("alert_cases.yml"))


def test_every_alert_links_to_a_section_of_the_manual():
    rules = (MONITORING_DIRECTORY / "alerts.yml").read_text()
    runbooks = re.findall(r"runbook: (\S+)#(\S+)", rules)
    assert len(runbooks) == rules.count("- alert:")
    for name, anchor in runbooks:
        headings = re.findall(r"^#+ (.+)", (REPOSITORY_DIRECTORY / "docs" / name).read_text(), re.M)
        assert anchor in [text.lower().replace("`", "").replace(" ", "-") for text in headings]


def test_top_sums_the_volumes_of_a_project(cluster):
    wait_until(lambda: cluster.start_command("project", "create", "acme").wait_for_output()[0] == 0,
               "every daemon has recorded its version")
    uris = [cluster.attach_new_volume(name, "64M", "--project", "acme")["uri"] for name in "ab"]
    cluster.attach_new_volume("idle", "64M")
    with run_load(uris[0]), run_load(uris[1]):
        activity = cluster.run_command("top", "--by", "project", "--interval", "1s")
    assert [row["project"] for row in activity["projects"]] == ["acme", ""]
    assert abs(activity["projects"][0]["write_iops"] - activity["write_iops"]) <= 1
    assert activity["write_iops"] > activity["volumes"][0]["write_iops"]
    text = run_tool(get_binary_path(), "--config", cluster.config_path, "top", "--by", "project",
                    "--interval", "100ms")
    assert re.search(r"^PROJECT +READ_IOPS", text, re.M) and re.search(r"^acme ", text, re.M)


def test_metrics_count_late_acknowledgements_by_reason(cluster):
    uri = cluster.attach_new_volume("mail", "64M", "--flush-mode", "durable")["uri"]
    with open_export(uri) as handle:
        for _ in range(3):
            handle.pwrite(b"W" * REQUEST_BYTES, 0)
            handle.flush()
    address = find_free_address()
    with run_exporter(cluster, address):
        line = 'firn_volume_late_acknowledgements_total{{volume="mail",reason="{}"}} {}'
        text = wait_for_metrics(address, line.format("durable_mode", 3))
        assert line.format("other_volume", 0) in text.splitlines()


def test_idle_server_does_not_count_as_io_wait(cluster):
    if tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 15):
        pytest.skip("IORING_ENTER_NO_IOWAIT needs Linux 6.15")
    pid = cluster.list_processes()["server0"]["pid"]

    def list_enter_flags():
        """Each file has the number of a blocked system call, and then its arguments."""
        calls = [path.read_text().split() for path in Path(f"/proc/{pid}/task").glob("*/syscall")]
        return [int(call[4], 16) for call in calls
                if call[0] == IO_URING_ENTER and call[3] != "0x0"]

    flags = wait_until(list_enter_flags, "a thread of the server sleeps in io_uring_enter")
    assert all(value & IORING_ENTER_NO_IOWAIT for value in flags)


def test_metrics_count_requests_and_follow_faults(cluster):
    uri = cluster.attach_new_volume("mail", "64M")["uri"]
    with open_export(uri) as handle:
        for index in range(5):
            handle.pwrite(b"W" * REQUEST_BYTES, index * REQUEST_BYTES)
        handle.flush()
    address = find_free_address()
    with run_exporter(cluster, address) as exporter:
        text = wait_for_metrics(
            address,
            'firn_volume_request_duration_seconds_count{volume="mail",operation="write"} 5')
        assert (f'firn_volume_request_bytes_total{{volume="mail",operation="write"}} '
                f'{5 * REQUEST_BYTES}') in text.splitlines()
        lines = [line for line in text.splitlines() if re.match(r"(# \w+ )?firn_", line)]
        subprocess.run(["promtool", "check", "metrics"], input="\n".join(lines) + "\n", text=True,
                       check=True)
        assert not [line for line in lines if "volume=" in line and "disk=" in line]
        assert "cannot listen" in cluster.run_refused_command("exporter", "--listen", address)

        cluster.inject_fault("kill", "agent0")
        text = wait_for_metrics(address, 'firn_volume_up{volume="mail",agent="agent0"} 0')
        assert 'firn_problems{code="agent_unreachable",severity="error"} 1' in text.splitlines()
        assert ('firn_problem_subject{code="agent_unreachable",severity="error",agent="agent0",'
                'project=""} 1') in text.splitlines()
        cluster.inject_fault("kill", "etcd0")
        wait_for_metrics(address, "firn_metadata_up 0")
        exporter.terminate()
        assert exporter.wait() == 0


def test_dashboard_and_alerts_query_real_prometheus(cluster, tmp_path):
    exporter_address, prometheus_address = find_free_address(), find_free_address()
    (tmp_path / "prometheus.yml").write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(MONITORING_DIRECTORY / "alerts.yml")],
        "scrape_configs": [{"job_name": "firn",
                            "static_configs": [{"targets": [exporter_address]}]}]}))

    def has_finite_value(expression):
        query = urllib.parse.urlencode({"query": expression})
        text = fetch_text(f"http://{prometheus_address}/api/v1/query?{query}")
        return text and any(math.isfinite(float(sample["value"][1]))
                            for sample in json.loads(text)["data"]["result"])

    dashboard = json.loads((MONITORING_DIRECTORY / "dashboard.json").read_text())
    expressions = [target["expr"].replace("$__rate_interval", "1m").replace("$volume", "mail")
                   for panel in dashboard["panels"] for target in panel["targets"]]
    rules = (MONITORING_DIRECTORY / "alerts.yml").read_text()
    # These exist only during a problem.
    expressions += set(re.findall(r"(?:project:)?firn_[\w:]+", rules)) - {
        "firn_problems", "firn_problem_subject", "firn_volume_backpressure"}
    with (run_load(cluster.attach_new_volume("mail", "64M")["uri"]),
          run_exporter(cluster, exporter_address),
          run_process("prometheus", f"--config.file={tmp_path / 'prometheus.yml'}",
                      f"--storage.tsdb.path={tmp_path / 'data'}", "--log.level=warn",
                      f"--web.listen-address={prometheus_address}")):
        for expression in expressions:
            wait_until(lambda: has_finite_value(expression), f"`{expression}` has a value")
        cluster.inject_fault("kill", "server1")
        alert = 'ALERTS{alertname="FirnDiskDown",disk="server1/disk0"}'
        wait_until(lambda: has_finite_value(alert), "the alert is pending")


def test_top_ranks_busy_volume_and_slow_disk_first(cluster):
    cluster.attach_new_volume("idle", "64M")
    uri = cluster.attach_new_volume("mail", "64M")["uri"]
    cluster.inject_fault("slow", "server2/disk1", "--delay-ms", 500)
    with run_load(uri):
        def sample_activity():
            activity = cluster.run_command("top", "--interval", "2s", "--rows", 3)
            return activity["disks"][0]["disk"] == "server2/disk1" and activity

        activity = wait_until(sample_activity, "the slow disk is first")
    assert [volume["volume"] for volume in activity["volumes"]] == ["mail", "idle"]
    assert activity["write_iops"] == activity["volumes"][0]["write_iops"] > 0
    assert len(activity["disks"]) == 3
    assert "100ms" in cluster.run_refused_command("top", "--interval", "1ms")
    check_top_in_terminal(cluster)


def check_top_in_terminal(cluster):
    cluster.attach_new_volume("n" * 63, "64M")
    controller, terminal = os.openpty()
    termios.tcsetwinsize(terminal, (24, 80))
    settings = termios.tcgetattr(terminal)
    command = [get_binary_path(), "--config", cluster.config_path, "top", "--interval", "100ms"]
    with subprocess.Popen(command, stdin=terminal, stdout=terminal) as process:
        try:
            output = b""
            while output.count(CLEAR_SCREEN) < 2:
                output += os.read(controller, 4096)
            os.write(controller, b"q")
            while process.poll() is None:  # A full terminal would block the command.
                if select.select([controller], [], [], 0.1)[0]:
                    os.read(controller, 4096)
        finally:
            process.kill()
    assert process.returncode == 0 and termios.tcgetattr(terminal) == settings
    os.close(controller)
    os.close(terminal)
    lines = output.split(CLEAR_SCREEN)[1].decode().splitlines()
    assert max(map(len, lines)) <= 80 and any("n~n" in line for line in lines)
    assert lines[2].split() == ["VOLUME", "READ_IOPS", "WRITE_IOPS", "READ_RATE", "WRITE_RATE"]
