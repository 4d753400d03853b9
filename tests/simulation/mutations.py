#!/usr/bin/python3
"""Removes one safety rule at a time from a copy of the source, and simulates the result.

Prints a Markdown table with the first seed, or the named test, that detects each removal. Exits
with status 1 if a removal is not detected, or if that seed or test also fails without it.
"""

import argparse
import filecmp
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from mutation_table import MUTATIONS, Mutation, Substitution

REPOSITORY = Path(__file__).resolve().parents[2]
# The executable and the GoogleTest filter for each rule that random runs rarely depend on.
DETECTING_TESTS = {
    "compact_on_every_member": (
        "scenario_test", "CleaningModeTest.CompactionThatOneMemberDeclinesDoesNotCount"),
    "new_process_waits": ("scenario_test", "*GuestOrderTest.*:DeclaredGuestMigrationTest.*"),
    "handover_pause": (
        "scenario_test", "MigrationTest.SourceStaysPausedWhileTheOutcomeOfTheTransferIsUnknown"),
    "full_image_stays_incomplete": ("scenario_test", "FullImageTest.*"),
    "compare_under_current_membership": (
        "storage_test", "CatchUpTest.ComparisonUnderAnObsoleteMembershipIsRepeated"),
    "check_record_before_creation": ("storage_test", "StaleCreationTest.*"),
    "rewrite_partial_copies": (
        "scenario_test", "IncompleteTailTest.CorruptEntriesAreReportedAndRewritten"),
    "mark_silent_absent": ("scenario_test", "WideIncompleteTailTest.*"),
    "handover_pause_until_outcome": (
        "scenario_test", "MigrationTest.SourceStaysPausedWhileTheOutcomeOfTheTransferIsUnknown"),
    "compare_through_moves": (
        "scenario_test", "SnapshotTest.ChangedRangesAreExactForASnapshotDuringASweepPass"),
}


def apply_substitution(text: str, substitution: Substitution) -> str:
    pattern = r"\s*".join(map(re.escape, "".join(substitution.original.split())))
    result, match_count = re.subn(pattern, lambda _: substitution.replacement, text)
    if match_count != 1:
        sys.exit(
            f"{substitution.path} has {match_count} occurrences of {substitution.original!r}, "
            "expected 1; update mutation_table.py"
        )
    return result


def compute_mutated_files(source_directory: Path, mutation: Mutation) -> dict[Path, str]:
    files: dict[Path, str] = {}
    for substitution in mutation.substitutions:
        path = source_directory / substitution.path
        files[path] = apply_substitution(files.get(path) or path.read_text(), substitution)
    return files


def copy_if_changed(source: str, destination: str) -> None:
    """Leaves an equal file untouched, so that a reused work directory builds incrementally."""
    if not os.path.exists(destination) or not filecmp.cmp(source, destination, shallow=False):
        shutil.copy(source, destination)


class Workspace:
    """A copy of the source, its build directory, and a simulator without mutations."""

    def __init__(self, directory: Path, job_count: int) -> None:
        self.source_directory = directory / "source"
        self.build_directory = directory / "build"
        self.baseline_program = directory / "firn_simulate_baseline"
        self.job_count = job_count
        for name in ("src", "tests", "cmake", "bench", "packaging"):
            shutil.copytree(
                REPOSITORY / name,
                self.source_directory / name,
                copy_function=copy_if_changed,
                dirs_exist_ok=True,
            )
        copy_if_changed(
            str(REPOSITORY / "CMakeLists.txt"), str(self.source_directory / "CMakeLists.txt")
        )
        self.run_cmake(
            *("-S", str(self.source_directory), "-B", str(self.build_directory), "-G", "Ninja"),
            "-DCMAKE_BUILD_TYPE=Release",
            "-DCMAKE_CXX_FLAGS=-w",
        )
        shutil.copy(self.build_target("firn_simulate"), self.baseline_program)

    @staticmethod
    def run_cmake(*arguments: str) -> None:
        result = subprocess.run(["cmake", *arguments], capture_output=True, text=True)
        if result.returncode != 0:
            sys.exit(f"cmake {' '.join(arguments)} failed:\n{result.stdout}{result.stderr}")

    def build_target(self, target: str) -> Path:
        self.run_cmake("--build", str(self.build_directory), "-t", target, f"-j{self.job_count}")
        return self.build_directory / target

    def build_mutation(self, mutation: Mutation, target: str) -> Path:
        files = compute_mutated_files(self.source_directory, mutation)
        originals = {path: path.read_text() for path in files}
        try:
            for path, text in files.items():
                path.write_text(text)
            return self.build_target(target)
        finally:
            for path, text in originals.items():
                path.write_text(text)

    def find_first_failure(
        self, program: Path, first_seed: int, seed_count: int
    ) -> tuple[int, str] | None:
        """Returns the lowest failing seed and its message."""
        command = [str(program), f"--seed={first_seed}", f"--seeds={seed_count}"]
        command += [f"--jobs={self.job_count}", "--max-failures=1", "--determinism-interval=0"]
        result = subprocess.run(command, capture_output=True, text=True)
        failures = re.findall(r"^FAILED seed=(\d+): (.*)$", result.stdout, re.MULTILINE)
        if result.returncode != 0 and not failures:
            sys.exit(f"{' '.join(command)} failed without naming a seed:\n{result.stderr}")
        return min(((int(seed), message) for seed, message in failures), default=None)


def check_with_test(workspace: Workspace, mutation: Mutation) -> bool:
    target, test_filter = DETECTING_TESTS[mutation.name]

    def run_test(program: Path) -> int:
        command = [str(program), f"--gtest_filter={test_filter}"]
        return subprocess.run(command, capture_output=True).returncode

    if run_test(workspace.build_target(target)) != 0:
        outcome = "FAILS WITHOUT THE MUTATION"
    elif run_test(workspace.build_mutation(mutation, target)) == 0:
        outcome = "NOT DETECTED"
    else:
        outcome = "The test fails"
    print(f"| `{mutation.name}` | {mutation.rule} | `{test_filter}` | {outcome} |", flush=True)
    return outcome == "The test fails"


def check_mutation(workspace: Workspace, mutation: Mutation, seed_count: int) -> bool:
    if mutation.name in DETECTING_TESTS:
        return check_with_test(workspace, mutation)
    program = workspace.build_mutation(mutation, "firn_simulate")
    failure = workspace.find_first_failure(program, 1, seed_count)
    if failure is None:
        seed, outcome = f"none of {seed_count}", mutation.redundancy or "NOT DETECTED"
        is_expected = bool(mutation.redundancy)
    else:
        is_expected = not workspace.find_first_failure(workspace.baseline_program, failure[0], 1)
        seed, outcome = str(failure[0]), failure[1] if is_expected else "FAILS WITHOUT THE MUTATION"
    print(f"| `{mutation.name}` | {mutation.rule} | {seed} | {outcome} |", flush=True)
    return is_expected


def main() -> int:
    names = [mutation.name for mutation in MUTATIONS]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=names, default=names, metavar="NAME")
    parser.add_argument("--seeds", type=int, default=20000, help="the limit per mutation")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--work-directory", type=Path, help="keep the build here for later runs")
    parser.add_argument(
        "--match-only", action="store_true", help="only check that all substitutions match"
    )
    arguments = parser.parse_args()
    mutations = [mutation for mutation in MUTATIONS if mutation.name in arguments.only]
    for mutation in mutations:
        compute_mutated_files(REPOSITORY, mutation)
    if arguments.match_only:
        return 0
    with tempfile.TemporaryDirectory(prefix="firn-mutations-") as temporary_directory:
        workspace = Workspace(arguments.work_directory or Path(temporary_directory), arguments.jobs)
        print("| Mutation | Removed rule | Failing seed or test | Violation |\n|---|---|---|---|")
        results = [check_mutation(workspace, mutation, arguments.seeds) for mutation in mutations]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
