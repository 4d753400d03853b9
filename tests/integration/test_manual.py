"""The link checker, the links of the installed manual, and the coverage of the runbooks."""

import re
import subprocess
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).parents[2]


def check_links(directory, *paths):
    return subprocess.run([REPOSITORY_DIRECTORY / "scripts/check_links.py", *paths],
                          cwd=directory, capture_output=True, text=True)


def test_link_checker_reports_exactly_the_dead_links(tmp_path):
    (tmp_path / "target.md").write_text("# 2. Run `firn top`\n# Twice\n# Twice\n```\n# Code\n```\n")
    (tmp_path / "page.md").write_text(
        "# Own\n"
        "[a](target.md#2-run-firn-top) [b](target.md#twice-1) [c](#own) [d](.) `[e](code.md)`\n"
        "[f](https://example.invalid/page.md)\n\n"
        "![g](missing.svg) [h](target.md#code)\n\n"
        "| Header |\n|---|\n| [i](#twice) |\n"
    )
    result = check_links(tmp_path, "page.md")
    assert result.returncode == 1
    assert result.stdout.splitlines() == [
        "page.md:5: missing.svg: no such file",
        "page.md:5: target.md#code: no such heading",
        "page.md:9: #twice: no such heading",
    ]


def test_installed_manual_has_the_readme_and_no_dead_link(tmp_path):
    subprocess.run(["cmake", "-D", f"CMAKE_INSTALL_PREFIX={tmp_path}", "-P",
                    REPOSITORY_DIRECTORY / "packaging/install_manual.cmake"], check=True)
    manual_directory = tmp_path / "share/doc/firn"
    readme = (manual_directory / "README.md").read_text()
    assert "](install.md)" in readme and "(`journal" in readme
    result = check_links(manual_directory, *manual_directory.rglob("*.md"))
    assert (result.returncode, result.stdout) == (0, "")


def read_source(path):
    return (REPOSITORY_DIRECTORY / path).read_text()


def test_runbooks_name_every_alert_problem_code_and_backpressure_reason():
    reason_names = read_source("src/rpc/backpressure_reason.h").split("ReasonNames = ")[1]
    name_lists = [
        re.findall(r"- alert: (\w+)", read_source("packaging/monitoring/alerts.yml")),
        re.findall(r'Health::\w+,\s+"(\w+)"', read_source("src/controller/health_evaluation.cc")),
        re.findall(r'add_problem\(\s*\*?cluster, "(\w+)"',
                   read_source("src/operations/diagnosis.cc")),
        re.findall(r'"(\w+)"', reason_names.split(";")[0]),
    ]
    runbooks = read_source("docs/runbooks.md")
    for names in name_lists:
        assert names and [name for name in names if f"`{name}`" not in runbooks] == []
