"""The safety rules that mutations.py removes, as substitutions in the source."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Substitution:
    """Replaces the only occurrence of `original` in `path`. Whitespace need not match."""

    path: str
    original: str
    replacement: str


@dataclass(frozen=True)
class Mutation:
    """Removes `rule`. `redundancy` says why no seed is expected to fail without it."""

    name: str
    rule: str
    substitutions: tuple[Substitution, ...]
    redundancy: str = ""


DISK_SERVICE = "src/storage/disk_service.cc"
CATCH_UP_RUNNER = "src/storage/catch_up_runner.cc"
MEMBER_LISTER = "src/storage/member_lister.cc"
CHECKPOINTER = "src/volume/checkpoint/checkpointer.cc"
MIGRATION = "src/agent/attachment_manager_migration.cc"
OWNERSHIP = "src/agent/ownership.cc"
VOLUME_IMPORT = "src/transfer/volume_import.cc"
LOG_REPLAY = "src/volume/recovery/log_replay.cc"
COORDINATOR = "src/controller/snapshot_coordinator.cc"
SNAPSHOT_READER = "src/volume/snapshot/snapshot_reader.cc"
SWEEPER = "src/volume/snapshot/snapshot_sweeper.cc"

MUTATIONS = (
    Mutation(
        "generation_has_one_writer",
        "A writer stops if the disks have another writer of its generation, or a later state.",
        (
            Substitution(
                "src/volume/columns/column_set.cc",
                "if (request.writer_id && (reply->writer",
                "if (false && (reply->writer",
            ),
            Substitution(
                "src/metadata/outdated_record.cc",
                "record.lifecycle == VolumeLifecycle::Deleting ||",
                "true ||",
            ),
            Substitution(DISK_SERVICE, "if (column->root->stamp != request.root.stamp ||",
                         "if (false && column->root->stamp != request.root.stamp &&"),
        ),
    ),
    Mutation(
        "absent_keeps_two_active",
        "Marking a member absent leaves at least two active members.",
        (
            Substitution(
                "src/base/ids.cc",
                "(member->state == MemberState::Active ? active_count : write_set_size) <= 2",
                "write_set_size <= 2 || (member->state == MemberState::Active && active_count < 2)",
            ),
        ),
    ),
    Mutation(
        "install_before_listing",
        "A copy installs the new version on its sources before it lists them.",
        (
            Substitution(
                DISK_SERVICE,
                "admit_request(const ListReplicaRequest& request) {"
                " return admit_target(request.target, CatchUpPolicy::Serve);",
                "admit_request(const ListReplicaRequest& request) {"
                " FIRN_RETURN_IF_ERROR(disk_->get_health());"
                " return disk_->find_column(request.target.column_id);",
            ),
            # The controller also announces each version, before it starts the copy.
            Substitution(
                "src/controller/repair_scheduler.cc",
                "if (replica.installed_version != version && can_send(disk_id, replica) &&",
                "if (replica.installed_version != version && can_send(disk_id, replica) &&"
                " (replica.state != MemberState::Active ||"
                " volume.columns[column_index].count_members(MemberState::Joining) == 0) &&",
            ),
        ),
    ),
    Mutation(
        "copy_union",
        "A copy takes the union of two active members' listings.",
        (
            Substitution(
                MEMBER_LISTER,
                "for (PeerListing& listing : answers.listings) {",
                "if (required_count == kCopySourceCount && answers.listings.size() > 1) {"
                " std::ranges::sort(answers.listings, {}, &PeerListing::disk_id);"
                " answers.listings.resize(1); }"
                " for (PeerListing& listing : answers.listings) {",
            ),
        ),
    ),
    Mutation(
        "copy_root",
        "A copy includes the root.",
        (
            Substitution(
                MEMBER_LISTER,
                "if (listing.root) {",
                "if (listing.root && column.is_active_member(disk_.get_id())) {",
            ),
        ),
    ),
    Mutation(
        "delete_by_state_at_start",
        "A root deletes only extents that were dead when its watermark S was noted.",
        (
            Substitution(
                CHECKPOINTER,
                "co_await manifests_.publish(root.stamp);",
                "const auto dead_extents = co_await classify_extents(root);"
                " for (const uint32_t index : dead_extents) {"
                " store_.extents.remove(index); }"
                " co_await manifests_.publish(root.stamp);",
            ),
        ),
    ),
    Mutation(
        "delete_by_release_sequence",
        "An extent that dies while a checkpoint scans the table is left to the next root.",
        (
            Substitution(
                CHECKPOINTER,
                "extent.is_dead() && extent.release_sequence <= release_count",
                "extent.is_dead()",
            ),
        ),
    ),
    Mutation(
        "pin_uncounted_extents",
        "No recovered extent is deleted before every map page has been counted.",
        (
            Substitution(
                "src/volume/map/block_map_checkpoint.cc",
                "uncounted_extents_.emplace_back(extents_, index);",
                "",
            ),
        ),
    ),
    Mutation(
        "compact_on_every_member",
        "A compaction counts only if every member has appended the record.",
        (
            Substitution(
                "src/volume/cleaning/compactor.cc",
                "if (!reply.checksum) {",
                "if (!reply.checksum) { return {};",
            ),
        ),
    ),
    Mutation(
        "delete_outside_tail",
        "A root deletes no extent with an entry beyond S.",
        (
            Substitution(CHECKPOINTER, "else if (extent.is_dead()", "if (extent.is_dead()"),
            # The log also pins the extent of each entry until the watermark has passed it.
            Substitution(
                "src/volume/log/log_writer.cc",
                "entries_[entry_index - durable_.entry_index].stored = std::move(stored);",
                "entries_[entry_index - durable_.entry_index].stored.emplace(stored.location);",
            ),
        ),
    ),
    Mutation(
        "delete_after_commit",
        "Only a committed root deletes extents.",
        (
            Substitution(
                CHECKPOINTER,
                "co_await commit_root(root); store_.catalog.ancestors",
                "store_.catalog.ancestors",
            ),
            Substitution(
                CHECKPOINTER,
                "co_await manifests_.publish(root.stamp);",
                "co_await manifests_.publish(root.stamp); co_await manifests_.wait_until_sent();"
                " co_await commit_root(root);",
            ),
        ),
    ),
    Mutation(
        "renew_before_overflow",
        "A writer changes its generation before its extent counter overflows.",
        (
            Substitution(
                "src/volume/columns/column_set.cc",
                "FIRN_CHECK(counter < std::numeric_limits<uint32_t>::max());",
                "return counter + 1;",
            ),
        ),
    ),
    Mutation(
        "delta_needs_base",
        "A disk applies a manifest delta only if it has the base of that delta.",
        (
            Substitution(
                "src/client/indexed_manifest.h",
                "delta.base_stamp <= stamp && stamp < delta.changes.stamp",
                "stamp < delta.changes.stamp",
            ),
        ),
    ),
    Mutation(
        "fence_before_listing",
        "Recovery fences each disk before it reads roots and tails.",
        (
            Substitution(
                "src/storage/disk_service.h",
                "return admit_target(request.target, CatchUpPolicy::Reject);",
                "if constexpr (Request::kMethod == RpcMethod::Fence ||"
                " Request::kMethod == RpcMethod::ListTail) {"
                " ReplicaTarget target = request.target; target.state = {};"
                " const Result<ColumnPointer> column = admit_target(target, CatchUpPolicy::Reject);"
                " if (column && (*column)->rejects_requests(disk_->get_id())) {"
                ' return make_error(ErrorCode::Unavailable, "catching up"); }'
                " return column; }"
                " return admit_target(request.target, CatchUpPolicy::Reject);",
            ),
        ),
    ),
    Mutation(
        "full_image_stays_incomplete",
        "A replica without space for the blocks that it lacks has not caught up.",
        (
            Substitution(
                CATCH_UP_RUNNER,
                "catch_up.accepts_requests = catch_up.lacks_blocks = true;",
                "column.compared = true;",
            ),
        ),
    ),
    Mutation(
        "compare_under_current_membership",
        "A comparison with some of the active members is void under another membership.",
        (
            Substitution(
                CATCH_UP_RUNNER,
                "disk_ids.empty() ? complete_catch_up(*column, *catch_up)",
                "!catch_up->compared_ids.empty() ? complete_catch_up(*column, *catch_up)",
            ),
        ),
    ),
    Mutation(
        "check_record_before_creation",
        "A disk creates a replica only if the volume's current record calls for it.",
        (Substitution(DISK_SERVICE, "while (!request.volume_name.empty() &&", "while (false &&"),),
        "Few seeds delay a creation past a drop; `StaleCreationTest` covers the rule.",
    ),
    Mutation(
        "mark_silent_absent",
        "Recovery marks the members that did not answer absent.",
        (
            Substitution(
                "src/volume/recovery/column_survey.cc",
                "if (silent_members.empty() || mode != RecoveryMode::Exact) {",
                "if (true) {",
            ),
        ),
    ),
    Mutation(
        "ignore_other_generations",
        "Recovery ignores entries of other generations than the root's.",
        (
            Substitution(
                "src/storage/tail_listing.cc",
                "identity.id.generation == first_extent_id.generation",
                "true",
            ),
            Substitution(
                "src/volume/recovery/column_survey.cc",
                "{.first_extent_id = {root.stamp.generation, counter}};",
                "{.first_extent_id = {0, 0 * counter}};",
            ),
            Substitution(LOG_REPLAY, "extent_id.generation != root_.stamp.generation", "false"),
            Substitution(
                LOG_REPLAY, "&& extent.id.generation == root.stamp.generation",
                "",
            ),
            Substitution(LOG_REPLAY, "header->generation != root_.stamp.generation ||", ""),
        ),
    ),
    Mutation(
        "rewrite_partial_copies",
        "Recovery rewrites the entries that not every member listed.",
        (
            Substitution(
                LOG_REPLAY,
                "tail.covers_write_set && record.member_count == tail.listings.size();",
                "!tail.listings.empty();",
            ),
        ),
    ),
    Mutation(
        "commit_root_before_serving",
        "Recovery commits a root of the new generation before it serves.",
        (
            Substitution(
                "src/volume/volume.cc",
                "} else { co_await checkpointer_->write_checkpoint(); }",
                "}",
            ),
        ),
    ),
    Mutation(
        "handover_pause",
        "The source of a migration admits and answers nothing while it hands over.",
        (Substitution(MIGRATION, "volume.set_paused(true);", ""),),
    ),
    Mutation(
        "handover_pause_until_outcome",
        "The source stays paused until it knows the outcome of the transfer.",
        (
            Substitution(
                MIGRATION,
                "while (!has_ended) {",
                "while (!has_ended) { volume.set_paused(false);",
            ),
        ),
    ),
    Mutation(
        "handover_drain",
        "The source saves every acknowledged write before the transfer.",
        (
            Substitution(
                MIGRATION,
                "co_await run_with_timeout(runtime, kDrainTimeout, volume.drain());",
                "{};",
            ),
        ),
    ),
    Mutation(
        "handover_root",
        "The destination commits a root of its generation before it serves.",
        (
            Substitution(
                "src/volume/volume.cc",
                "co_await checkpointer_->commit_recovered_directory(state->root);"
                " if (!is_full) { tasks_.spawn(checkpointer_->write_checkpoint()); }",
                "",
            ),
        ),
    ),
    Mutation(
        "incoming_ends_with_source",
        "An incoming attachment ends if its source ends without saving everything.",
        (
            Substitution(
                OWNERSHIP,
                "if (record.attachment->stopped_epoch) {",
                "if (record.attachment->stopped_epoch || record.incoming) {",
            ),
        ),
    ),
    Mutation(
        "migration_names_source",
        "Only the guest of the live attachment can migrate.",
        (
            Substitution(
                OWNERSHIP,
                "if (!has_live_attachment(record, source_id)) {",
                "if (!record.is_attached()) {",
            ),
        ),
    ),
    Mutation(
        "move_keeps_domains",
        "A move removes the member in the target's failure domain.",
        (
            Substitution(
                "src/controller/membership_plan.cc",
                "member.state == MemberState::Active, is_active_in_domain(member, joining),",
                "member.state == MemberState::Active, !is_active_in_domain(member, joining),",
            ),
        ),
    ),
    Mutation(
        "health_counts_domains",
        "The health is not ok while two members of a column share a failure domain.",
        (
            Substitution(
                "src/controller/health_evaluation.cc",
                "topology_.count_domains(working_ids)",
                "working_count",
            ),
        ),
    ),
    Mutation(
        "rebuild_keeps_absent",
        "A metadata rebuild takes the member states from the highest version on the disks.",
        (
            Substitution(
                "src/controller/volume_evidence.cc",
                "membership.version = std::max(*version, generation);",
                "membership.version = std::max(*version, generation);"
                "for (ColumnMember& member : membership.members) member.state = {};",
            ),
        ),
    ),
    Mutation(
        "lease_wait",
        "A forced attach waits until the previous writer's lease has expired.",
        (
            Substitution(
                "src/agent/attachment.cc",
                "kLeaseWaitDuration - recovery->fence.writer_silence;",
                "0s;",
            ),
        ),
    ),
    Mutation(
        "write_waits_for_other_volumes",
        "A write waits for the unsaved flushes of its guest's other volumes.",
        (
            Substitution(
                "src/agent/endpoint.cc",
                "co_await order_->wait_until_writable(write_order.sample);",
                "",
            ),
        ),
    ),
    Mutation(
        "operation_follows_staged_writes",
        "An operation is admitted after the earlier writes that other threads are copying.",
        (
            Substitution(
                "src/volume/volume.cc",
                "if (stager_.must_wait(staged)) {",
                "if (staged.has_range()) {",
            ),
        ),
    ),
    Mutation(
        "staged_range_is_padding",
        "A restarted agent finds the records after a staged write that was discarded.",
        (
            Substitution(
                "src/volume/log/write_buffer.cc",
                "encode_buffer_record_header({padding}, header_.attachment_id, record);",
                "std::fill_n(record, kBufferRecordHeaderBytes, padding.sequence);",
            ),
        ),
    ),
    Mutation(
        "new_process_waits",
        "A new process waits for the unsaved flushes of the attachment's earlier clients.",
        (
            Substitution(
                "src/agent/guest_order_clients.cc", "if (!has_process(slot_)) {", "if (false) {"
            ),
        ),
    ),
    Mutation(
        "destination_seals_source",
        "An incoming attachment shares a record only after its source is sealed.",
        (
            Substitution(
                "src/agent/guest_order_clients.cc",
                "slots.insert(slots.end(), {slot_, peer.slot});",
                "",
            ),
        ),
    ),
    Mutation(
        "handover_waits_for_other_volumes",
        "A handover waits for the unsaved flushes of its guest's other volumes.",
        (
            Substitution(
                MIGRATION,
                "FlushState state = co_await order.save_other_volumes(0s);",
                "FlushState state = FlushState::Saved;",
            ),
        ),
    ),
    Mutation(
        "restore_needs_other_volumes",
        "A detach is restorable only if the flushes of its guest's other volumes are saved.",
        (
            Substitution(
                "src/agent/attachment_manager.cc",
                "is_restorable = state == FlushState::Saved;",
                "std::ignore = state;",
            ),
        ),
    ),
    Mutation(
        "import_blocks_attach",
        "Only its own transfer attaches a volume whose import is incomplete.",
        (Substitution(OWNERSHIP, "if (record.is_importing() &&", "if (false &&"),),
    ),
    Mutation(
        "import_zeroes_gaps",
        "A repeated full import zeroes what the image leaves out.",
        (Substitution(VOLUME_IMPORT, "(volume.generation != 0 || volume.origin);", "false;"),),
    ),
    Mutation(
        "append_sync",
        "A disk syncs an append before it replies.",
        (
            Substitution(
                "src/storage/disk_io.cc", "FIRN_CO_RETURN_IF_ERROR(co_await journal_.sync());", ""
            ),
        ),
    ),
    Mutation(
        "snapshot_after_drain",
        "A snapshot waits until every acknowledged write is durable.",
        (
            Substitution(
                "src/volume/volume.cc",
                "if (is_creation) {",
                "if (false) {",
            ),
        ),
    ),
    Mutation(
        "keep_retained_extents",
        "No checkpoint deletes a retained extent.",
        (
            Substitution(
                "src/volume/extents/extent_table.h",
                "is_unused() && retained_bytes == 0;",
                "is_unused();",
            ),
        ),
    ),
    Mutation(
        "retain_as_of_start",
        "A snapshot also retains the extents that became unused after S.",
        (
            Substitution(
                CHECKPOINTER,
                "extent.is_unused() && extent.release_sequence <= release_count",
                "extent.is_unused()",
            ),
        ),
    ),
    Mutation(
        "recover_retention",
        "Recovery restores which extents are retained.",
        (
            Substitution(
                "src/volume/checkpoint/checkpoint_loader.cc",
                ".retained_bytes = row.retained_bytes,",
                "",
            ),
        ),
    ),
    Mutation(
        "reference_scan_spares_new_references",
        "A reference scan releases no extent that was retained while it ran.",
        (
            Substitution(SWEEPER, "if (extent.retention_epoch == epoch) {", "if (false) {"),
        ),
    ),
    Mutation(
        "reference_scan_counts_clone_bases",
        "A clone's base retains its extents after the snapshot is deleted or moved.",
        (
            Substitution(
                "src/volume/snapshot/snapshot_references.cc",
                "counter.count_maps(directories, true)",
                "counter.count_maps(std::vector<StoredBlob>(), true)",
            ),
        ),
    ),
    Mutation(
        "no_remap_from_retained",
        "The cleaner does not remap data that a snapshot refers to.",
        (
            Substitution(
                "src/volume/map/block_map.cc",
                "&& extents_.may_remap_from(part.location.extent_index)",
                "",
            ),
        ),
    ),
    Mutation(
        "compare_through_moves",
        "A comparison treats both copies of a pending move as equal.",
        (
            Substitution(
                SNAPSHOT_READER,
                "view.moves.translate(versions[0]); view.moves.translate(versions[1]);",
                "",
            ),
        ),
    ),
    Mutation(
        "reader_follows_root",
        "A read-only attachment retries a failed read with the latest root.",
        (
            Substitution(SNAPSHOT_READER, "if (result && *result) {", "if (result) {"),
        ),
    ),
    Mutation(
        "replay_ignores_inherited",
        "Replay does not take an ancestor's extent for its own with the same id.",
        (
            Substitution(LOG_REPLAY, "&& !store.extents.is_inherited(extent)", ""),
        ),
    ),
    Mutation(
        "retire_cloned_volume",
        "A deleted volume keeps its columns while it has clones.",
        (
            Substitution(
                COORDINATOR,
                "if (!volume.has_had_clones && !has_cached_clone(context_, volume)) {",
                "if (true) {",
            ),
        ),
    ),
    Mutation(
        "release_ended_clones",
        "A parent releases only clones that are deleted or flattened.",
        (
            Substitution("src/controller/space_reclaimer.cc", "if (*ended) {", "if (true) {"),
        ),
    ),
    Mutation(
        "hold_moved_members",
        "Rebalancing does not move a member that it has recently added.",
        (
            Substitution(
                "src/controller/move_plan.cc",
                "input_.held_members.contains({column->id, source.id})",
                "false",
            ),
        ),
    ),
)
