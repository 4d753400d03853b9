#!/usr/bin/python3
"""Verifies the models exhaustively, and that removing each safety rule breaks an invariant."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

SPEC_DIRECTORY = Path(__file__).resolve().parent
MEMORY_LIMIT_MIB = 4096
SEARCH_DEPTH_MAX = 100_000
INCOMPLETE_SEARCH_MESSAGES = ("Search not completed", "max search depth too small", "out of memory")


@dataclass(frozen=True)
class Check:
    name: str
    definitions: str
    # The invariant that must fail. None: all must hold, and the search must be complete.
    expected_violation: str | None = None
    model: str = "firn.pml"


def create_mutation(rule: str, definitions: str, expected_violation: str) -> Check:
    return Check(
        f"without_{rule}",
        f"WITHOUT_{rule.upper()} CLIENT_INVARIANTS_ONLY {definitions}",
        expected_violation,
    )


def create_migration_mutation(rule: str, expected_violation: str) -> Check:
    return Check(f"without_{rule}", f"WITHOUT_{rule.upper()}", expected_violation, "migration.pml")


def create_history_mutation(rule: str) -> Check:
    return Check(
        f"without_{rule}", f"WITHOUT_{rule.upper()}", "recovery_has_saved_write", "history.pml"
    )


def create_survivor_mutation(rule: str, definitions: str, expected_violation: str) -> Check:
    definitions += f" WITHOUT_{rule.upper()}"
    return Check(f"without_{rule}", definitions, expected_violation, "survivor.pml")


def create_witness_mutation(rule: str, definitions: str) -> Check:
    definitions += f" WITHOUT_{rule.upper()}"
    return Check(f"without_{rule}", definitions, "saved_data_survives", "witness.pml")


TWO_ACTIVE = "INITIAL_ACTIVE_SET=3 FAULT_CANDIDATE_SET=5"
TWO_COLUMNS = "COLUMN_COUNT=2 INITIAL_ACTIVE_SET=27 CHANGE_COUNT=0"
TWO_RECOVERIES = "GENERATION_COUNT=3 LAST_WRITING_GENERATION=2"
NO_RECOVERY = "GENERATION_COUNT=1"
REJOIN = f"WITH_CONTROLLER {TWO_ACTIVE} CHANGE_COUNT=3"
CHECKPOINT = "WITH_CHECKPOINT ENTRY_COUNT=2"
DATA_LOSS = "saved_data_survives"
SURVIVOR_TWICE = f"{NO_RECOVERY} CHANGE_COUNT=4 WITHOUT_SECOND_SOURCE"
SURVIVOR_RECOVERY = "INITIAL_ACTIVE_SET=3 CHANGE_COUNT=2 WITHOUT_SECOND_SOURCE"
SURVIVOR_OLD_ETCD = f"{NO_RECOVERY} CHANGE_COUNT=3 WITH_OLD_ETCD"
SURVIVOR_REJOIN = f"{SURVIVOR_TWICE} INITIAL_ACTIVE_SET=3 WITH_JOINER_REMOVAL"
WITNESS = "CHANGE_COUNT=5"
WITNESS_TWO_SURVIVORS = f"{WITNESS} SURVIVOR_SET=5"
REMOVAL_WITH_WAIT = "SERVER_COUNT=5 WITH_WRITER_WAIT WITH_OLD_WITNESS"
REMOVAL_WITH_WITNESS = "SERVER_COUNT=5 WITHOUT_INFORMED_SERVERS WITH_WITNESS_LISTING"
FORK_REBUILD = "CHANGE_COUNT=4 WITH_REBUILD"

SCENARIOS = [
    Check("migration", "", model="migration.pml"),
    Check("history", "", model="history.pml"),
    Check("history_with_client", "WITH_CLIENT", model="history.pml"),
    Check("survivor_twice", SURVIVOR_TWICE, model="survivor.pml"),
    Check("survivor_with_recovery", SURVIVOR_RECOVERY, model="survivor.pml"),
    Check("survivor_with_old_etcd", SURVIVOR_OLD_ETCD, model="survivor.pml"),
    Check("survivor_with_repeated_join", SURVIVOR_REJOIN, model="survivor.pml"),
    Check("witness_with_two_survivors", WITNESS_TWO_SURVIVORS, model="witness.pml"),
    Check("witness_in_any_role", f"{FORK_REBUILD} SURVIVOR_SET=5 WITNESS_SET=7 TARGET_SET=15",
          model="witness.pml"),
    Check("removal", "SERVER_COUNT=6", model="removal.pml"),
    Check("removal_with_writer_wait", REMOVAL_WITH_WAIT, model="removal.pml"),
    Check("removal_with_witness", REMOVAL_WITH_WITNESS, model="removal.pml"),
    Check("restart", "", model="restart.pml"),
    Check("restart_with_read_after_any", "WITH_READ_AFTER_ANY_RESTART WITHOUT_SILENT_LOST_MEMBERS",
          model="restart.pml"),
    Check("hidden_volume", "", model="hidden_volume.pml"),
    Check("stop_record", "", model="stop_record.pml"),
    Check("reserved_generation", "", model="reserved_generation.pml"),
    Check("creation", "", model="creation.pml"),
    Check("late_transaction", "", model="late_transaction.pml"),
    Check("read_errors", "", model="read_errors.pml"),
    Check("disk_host", "", model="disk_host.pml"),
    Check("lease", "", model="lease.pml"),
    Check("drain_notice", "", model="drain_notice.pml"),
    Check("guest_migration", "", model="guest_migration.pml"),
    Check("handover_guard", "", model="handover_guard.pml"),
    Check("mirror_roles", "COMMAND_COUNT=4", model="mirror_roles.pml"),
    Check("mirror_roles_with_force", "WITH_FORCE", model="mirror_roles.pml"),
    Check("mirror_transfer", "", model="mirror_transfer.pml"),
    Check("recovery_during_absence_and_rejoin", "WITH_CONTROLLER CHANGE_COUNT=3"),
    Check("recovery_during_rejoin_of_third_member", REJOIN),
    Check("recovery_during_rejoin_without_state_copy", f"{REJOIN} WITHOUT_STATE_COPY"),
    Check("two_recoveries_with_gap", f"{TWO_RECOVERIES} ENTRY_COUNT=2 CHANGE_COUNT=0"),
    Check("two_recoveries_with_silent_member", f"{TWO_RECOVERIES} CHANGE_COUNT=2"),
    Check("two_recoveries_of_two_columns", f"{TWO_RECOVERIES} {TWO_COLUMNS}"),
    Check("redirect_with_gap", f"{TWO_COLUMNS} ENTRY_COUNT=2"),
    Check(
        "redirect_with_silent_member",
        "COLUMN_COUNT=2 INITIAL_ACTIVE_SET=31 FAULT_CANDIDATE_SET=9",
    ),
    Check("checkpoint_and_deletion", CHECKPOINT),
    Check("checkpoint_during_rejoin", f"{NO_RECOVERY} {REJOIN} WITH_CHECKPOINT"),
    Check("partial_rollback", "WITH_PARTIAL_LOSS ENTRY_COUNT=2"),
    Check("repeated_rejoin", f"{NO_RECOVERY} WITH_CONTROLLER {TWO_ACTIVE} CHANGE_COUNT=6"),
    Check(
        "replacement_by_fourth_disk",
        f"{NO_RECOVERY} WITH_CONTROLLER REPLICAS_PER_COLUMN=4 FAULT_CANDIDATE_SET=9 CHANGE_COUNT=3",
    ),
]

MUTATIONS = [
    *(
        Check(f"without_{rule}", f"WITHOUT_{rule.upper()} {definitions}", violation,
              "mirror_roles.pml")
        for rule, definitions, violation in (
            ("role_before_query", "", "switch_loses_nothing"),
            ("other_role_check", "", "one_site_is_primary"),
            ("revision_check", "COMMAND_COUNT=4", "one_site_is_primary"),
            ("snapshot_after_mark", "", "every_write_remains"),
            ("diverged_snapshot", "WITH_FORCE", "every_write_remains"),
            ("common_snapshot", "WITH_FORCE", "promotion_yields_a_copy"),
            ("standby_check", "WITH_FORCE", "every_write_remains"),
        )
    ),
    *(
        Check(f"without_{rule}", f"WITHOUT_{rule.upper()}", violation, "mirror_transfer.pml")
        for rule, violation in (
            ("rollback_to_base", "snapshot_is_exact"),
            ("rollback_at_promotion", "promoted_state_is_a_snapshot"),
            ("claim_in_rollback", "promoted_state_is_a_snapshot"),
            ("attachment_in_write", "promoted_state_is_a_snapshot"),
            ("attachment_in_snapshot", "snapshot_is_exact"),
            ("rollback_to_partial", "snapshot_is_exact"),
            ("target_before_deletion", "standby_has_a_snapshot"),
            ("claim_in_deletion", "standby_has_a_snapshot"),
            ("deletion_at_claim", "standby_has_a_snapshot"),
        )
    ),
    *(
        Check(f"without_{rule}", f"WITHOUT_{rule.upper()}", violation, "guest_migration.pml")
        for rule, violation in (
            ("confirmation", "only_migrated_guest_takes_volume"),
            ("migration_block", "guest_runs_on_one_host"),
            ("incoming_check", "guest_runs_on_one_host"),
            ("wait_for_resume", "guest_runs_on_one_host"),
        )
    ),
    *(
        Check(f"without_{rule}", f"WITHOUT_{rule.upper()}", "destination_has_current_memory",
              "handover_guard.pml")
        for rule in ("pause_before_guard", "cancelled_phase", "pause_reason", "guard_marker")
    ),
    *(
        Check(f"without_{rule}", f"WITHOUT_{rule.upper()}", "only_current_journal_is_written",
              "disk_host.pml")
        for rule in (
            "claim_wait",
            "contender_check",
            "restart_contender_check",
            "second_claim_read",
            "write_drain",
        )
    ),
    *(
        Check(f"without_{rule}", f"WITHOUT_{rule.upper()}", "earlier_lease_has_expired",
              "lease.pml")
        for rule in ("least_silence", "membership_silence_reset", "restart_silence_reset")
    ),
    *(
        Check(f"without_{rule}", f"WITHOUT_{rule.upper()}", "acknowledged_writes_survive",
              "drain_notice.pml")
        for rule in ("late_acknowledgement", "save_before_report", "notice_in_fence_reply",
                     "notice_id", "lease_of_silence")
    ),
    create_migration_mutation("handover_pause", "source_has_stopped_answering"),
    create_migration_mutation("handover_drain", "destination_has_acknowledged_writes"),
    create_migration_mutation("pause_until_outcome", "source_has_stopped_answering"),
    create_migration_mutation("resume_update", "source_has_stopped_answering"),
    create_migration_mutation("incoming_end", "destination_has_acknowledged_writes"),
    Check("without_deletion_mark", "WITHOUT_DELETION_MARK", "deleted_key_stays_absent",
          "late_transaction.pml"),
    *(
        Check(f"without_{rule}", f"WITHOUT_{rule.upper()}", "replica_is_not_recreated",
              "creation.pml")
        for rule in ("timestamp_before_read", "drop_time", "incarnation", "drop_count")
    ),
    *(
        Check(f"without_{rule}", f"WITHOUT_{rule.upper()} {definitions}", DATA_LOSS, "removal.pml")
        for rule, definitions in (
            ("survivor_confirmation", "SERVER_COUNT=5"),
            ("informed_servers", "SERVER_COUNT=5"),
            ("removal_majority", "SERVER_COUNT=4 WITH_WRITER_WAIT"),
            ("spare_server", REMOVAL_WITH_WAIT),
            ("full_witness_comparison", REMOVAL_WITH_WITNESS),
        )
    ),
    *(
        Check(f"without_{rule}", f"WITHOUT_{rule.upper()}", "stale_writer_saves_nothing",
              "restart.pml")
        for rule in ("record_read", "unreachable_members", "silent_lost_members")
    ),
    *(
        Check(f"without_{rule}", f"WITHOUT_{rule.upper()}", violation, f"{model}.pml")
        for model, rule, violation in (
            ("hidden_volume", "three_domain_creation", "name_is_taken_once"),
            ("hidden_volume", "silent_domain_limit", "name_is_taken_once"),
            ("hidden_volume", "earlier_domains", "name_is_taken_once"),
            ("stop_record", "clean_stop", DATA_LOSS),
            ("stop_record", "record_in_etcd", DATA_LOSS),
            ("stop_record", "etcd_at_start", DATA_LOSS),
            ("reserved_generation", "single_use", "generation_has_one_writer"),
            ("reserved_generation", "reservation_in_all_agents", "generation_has_one_writer"),
            ("reserved_generation", "revocation_by_migration", "source_has_stopped_answering"),
        )
    ),
    create_history_mutation("history_confirmation"),
    create_history_mutation("confirmation_by_each_member"),
    create_history_mutation("history_token"),
    create_history_mutation("restored_check"),
    create_history_mutation("second_record_read"),
    create_history_mutation("newer_server"),
    Check("without_client_check", "WITH_CLIENT WITHOUT_CLIENT_CHECK", "recovery_has_saved_write",
          "history.pml"),
    create_survivor_mutation("survivor_proof", SURVIVOR_RECOVERY, DATA_LOSS),
    create_survivor_mutation("recorded_comparison", SURVIVOR_TWICE, DATA_LOSS),
    create_survivor_mutation("survivor_incarnation", SURVIVOR_RECOVERY, DATA_LOSS),
    create_survivor_mutation("survivor_version", SURVIVOR_REJOIN, DATA_LOSS),
    create_survivor_mutation("survivor_block_check", SURVIVOR_RECOVERY, DATA_LOSS),
    create_survivor_mutation("second_source", SURVIVOR_OLD_ETCD, DATA_LOSS),
    create_survivor_mutation("recovery_after_copy", SURVIVOR_RECOVERY, DATA_LOSS),
    create_survivor_mutation(
        "saved_survivor_state", SURVIVOR_RECOVERY, "stale_writer_saves_nothing"
    ),
    *(
        Check(f"without_{rule}", f"WITHOUT_{rule.upper()}", violation, "read_errors.pml")
        for rule, violation in [
            ("unverified_blocks", "damage_implies_write"),
            ("placeholder_evidence", "damage_implies_write"),
            ("removal_evidence", "valid_copy_survives"),
        ]
    ),
    create_witness_mutation("witness_comparison", WITNESS),
    create_witness_mutation("witness_pending_appends", WITNESS),
    create_witness_mutation("saved_witness_state", WITNESS),
    create_witness_mutation("third_member_removal", WITNESS),
    create_witness_mutation("version_margin", WITNESS),
    create_witness_mutation("second_version_skip", WITNESS_TWO_SURVIVORS),
    create_witness_mutation("fork_intersection", FORK_REBUILD),
    create_mutation("root_copy", f"{REJOIN} {CHECKPOINT} SEQUENTIAL_SCHEDULE", DATA_LOSS),
    create_mutation("joining_listing", REJOIN, DATA_LOSS),
    create_mutation("fence", TWO_COLUMNS, "stale_writer_saves_nothing"),
    create_mutation("second_recovery_reply", f"{TWO_RECOVERIES} CHANGE_COUNT=0", DATA_LOSS),
    create_mutation("marking_silent_absent", "", DATA_LOSS),
    create_mutation(
        "generation_filter",
        f"{TWO_RECOVERIES} ENTRY_COUNT=2 CHANGE_COUNT=0",
        "recovered_history_was_issued",
    ),
    create_mutation("rewrite", "CHANGE_COUNT=0", DATA_LOSS),
    create_mutation("root_commit", "GENERATION_COUNT=3 CHANGE_COUNT=0", "served_prefix_is_stable"),
    create_mutation("deletion_snapshot", f"{CHECKPOINT} CHANGE_COUNT=0", DATA_LOSS),
    create_mutation("commit_before_deletion", f"{CHECKPOINT} CHANGE_COUNT=0", DATA_LOSS),
    create_mutation(
        "two_active_minimum",
        "WITH_CONTROLLER INITIAL_ACTIVE_SET=3 CHANGE_COUNT=2",
        "stale_writer_saves_nothing",
    ),
    create_mutation("install_before_listing", f"{NO_RECOVERY} {REJOIN}", DATA_LOSS),
    create_mutation("second_copy_source", f"{NO_RECOVERY} {REJOIN}", DATA_LOSS),
    create_mutation("union_of_listings", f"{NO_RECOVERY} {REJOIN}", DATA_LOSS),
    create_mutation(
        "promotion_version_check",
        f"{NO_RECOVERY} WITH_CONTROLLER {TWO_ACTIVE} CHANGE_COUNT=5",
        DATA_LOSS,
    ),
]

GUEST_SCENARIOS = [
    Check(f"guest_{model}{suffix}", definitions, model=f"guest/{model}.pml")
    for model, suffix, definitions in (
        ("order", "", "REQUEST_COUNT=4 FAULT_COUNT=0"),
        ("order", "_with_faults", "REQUEST_COUNT=3 FAULT_COUNT=2"),
        ("order", "_with_fixed_payloads",
         "REQUEST_COUNT=3 FAULT_COUNT=2 MUTABLE_PAYLOAD=0 WITHOUT_COPY_BEFORE_SAMPLE"),
        ("order", "_of_three_volumes", "REQUEST_COUNT=3 VOLUME_COUNT=3 DURABLE_MASK=4"),
        ("order", "_on_full_disks", "REQUEST_COUNT=3 FULL_DISKS"),
        ("order", "_of_snapshots", "REQUEST_COUNT=3 GROUP_SNAPSHOT FAULT_COUNT=0"),
        ("transfer", "", ""),
        ("transfer", "_by_restore", "RESTORE"),
        ("identity", "_with_loss", "LOSS"),
        ("identity", "_with_group", "GROUP LOSS"),
        ("identity", "_with_mutable_payloads", "MUTABLE_PAYLOAD"),
        ("cancellation", "", ""),
        ("cancellation", "_with_group", "GROUP"),
        ("cancellation", "_with_earlier_source", "GROUP EARLIER_SOURCE"),
    )
]


def create_guest_mutation(
    model: str, rule: str, definitions: str = "", expected_violation: str = "dependency_is_saved"
) -> Check:
    definitions += f" WITHOUT_{rule.upper()}" + (" REQUEST_COUNT=3" if model == "order" else "")
    return Check(f"without_{rule}", definitions, expected_violation, f"guest/{model}.pml")


GUEST_MUTATIONS = [
    create_guest_mutation(*arguments)
    for arguments in (
        ("order", "wait"),
        ("order", "copy_before_sample"),
        ("order", "publish_before_reply"),
        ("order", "fua_publish"),
        ("order", "trim_wait"),
        ("order", "durable_volume_wait", "DURABLE_MASK=2"),
        ("order", "slot_after_restart"),
        ("order", "slot_after_loss"),
        ("order", "admission_before_publish", "MUTABLE_PAYLOAD=0", "requests_complete"),
        ("order", "space_before_publish", "FULL_DISKS", "requests_complete"),
        *(("order", rule, "GROUP_SNAPSHOT FAULT_COUNT=0", "snapshots_are_consistent")
          for rule in ("withheld_flushes", "release_after_all_holds", "unbroken_hold")),
        ("transfer", "seal_reply"),
        ("transfer", "seal_of_related"),
        ("transfer", "publish_before_seal_check"),
        ("transfer", "seal_after_restart"),
        ("transfer", "durable_forwarded_flush"),
        ("transfer", "related_at_handover"),
        ("transfer", "related_at_detach", "RESTORE"),
        ("transfer", "join_wait", "RESTORE"),
        ("transfer", "join_wait_in_both_records", "RESTORE"),
        ("identity", "group_record", "GROUP"),
        ("identity", "closed_member"),
        ("identity", "related_at_close"),
        ("identity", "record_after_exit", "LOSS"),
        ("identity", "publish_before_end_check", "LOSS"),
        ("identity", "saved_epoch", "LOSS", "requests_complete"),
        ("identity", "unsampled_flag", "MUTABLE_PAYLOAD"),
        ("cancellation", "save_after_close"),
        ("cancellation", "save_after_cut"),
        ("cancellation", "repeated_save"),
        ("cancellation", "seal_lease"),
        ("cancellation", "group_save", "GROUP"),
        ("cancellation", "group_after_exit", "GROUP"),
        ("cancellation", "group_until_detach", "GROUP"),
        ("cancellation", "save_after_partial_seal", "EARLIER_SOURCE"),
        ("cancellation", "save_of_source_host", "EARLIER_SOURCE"),
        ("cancellation", "restorable_end"),
        ("cancellation", "group_end", "GROUP", "later_guest_is_independent"),
    )
]


def run_command(command: list[str], directory: str) -> str:
    result = subprocess.run(
        command, cwd=directory, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    if result.returncode != 0:
        raise RuntimeError(f"{command} exited with status {result.returncode}:\n{result.stdout}")
    return result.stdout


def run_verifier(check: Check, print_trace: bool) -> str:
    """Returns the verifier's output, followed by the counterexample if `print_trace` is set."""
    definitions = [f"-D{definition}" for definition in check.definitions.split()]
    # The processes share all state, so partial order reduction would remove nothing.
    verifier_options = ["-DSAFETY", "-DNOREDUCE", "-DNOFAIR", f"-DMEMLIM={MEMORY_LIMIT_MIB}"]
    with tempfile.TemporaryDirectory(prefix="firn-model-") as directory:
        model_path = SPEC_DIRECTORY / check.model
        for source in model_path.parent.glob("*.pml"):
            shutil.copy(source, directory)
        run_command(["spin", *definitions, "-a", model_path.name], directory)
        run_command(["gcc", "-O1", "-w", *verifier_options, "pan.c", "-o", "pan"], directory)
        output = run_command(["./pan", "-n", "-w24", f"-m{SEARCH_DEPTH_MAX}"], directory)
        if print_trace and Path(directory, f"{model_path.name}.trail").exists():
            output += run_command(["./pan", "-r", "-v"], directory)
        return output


def evaluate_output(check: Check, output: str) -> tuple[bool, str]:
    """Returns whether `output` is the expected result of `check`, and a summary."""
    violation = re.search(r"assertion violated (\w+)", output)
    if violation:
        return violation[1] == check.expected_violation, f"violates {violation[1]}"
    state_count = re.search(r"(\d+) states, stored", output)
    is_incomplete = any(message in output for message in INCOMPLETE_SEARCH_MESSAGES)
    if is_incomplete or not state_count or "errors: 0" not in output:
        return False, "search is incomplete"
    return check.expected_violation is None, f"no violation in {int(state_count[1]):,} states"


def run_check(check: Check, print_trace: bool) -> bool:
    output = run_verifier(check, print_trace)
    has_passed, summary = evaluate_output(check, output)
    report = f"{'PASS' if has_passed else 'FAIL'} {check.name}: {summary}\n"
    if not has_passed:
        report += f"expected violation: {check.expected_violation}\n"
    if print_trace or not has_passed:
        report += output
    print(report, end="", flush=True)
    return has_passed


def main() -> int:
    all_checks = SCENARIOS + GUEST_SCENARIOS + MUTATIONS + GUEST_MUTATIONS
    checks = {check.name: check for check in all_checks}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="checks to run (default: all)")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--trace", action="store_true", help="print each counterexample")
    arguments = parser.parse_args()
    for name in arguments.names:
        if name not in checks:
            parser.error(f"unknown check '{name}'; choose from: {', '.join(checks)}")
    selected_checks = [checks[name] for name in arguments.names or checks]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(
            executor.map(lambda check: run_check(check, arguments.trace), selected_checks)
        )
    print(f"{sum(results)} of {len(results)} checks passed")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
