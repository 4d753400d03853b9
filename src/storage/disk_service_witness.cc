// The requests that compare a column's survivor with a witness. spec/witness.pml is the model.
#include "metadata/outdated_record.h"
#include "storage/disk_service.h"

namespace firn::storage {
namespace {

// A stalled device may still complete its pending appends. A failed disk acknowledges none.
WitnessListing list_witness(const Column& column, bool includes_pending_appends) {
  WitnessListing listing{.manifest_stamp = column.get_manifest_stamp(), .writer = column.writer};
  if (column.root) {
    listing.root_stamp = column.root->stamp;
  }
  for (const auto& [extent_id, extent] : column.extents) {
    BlockSet blocks = extent->get_listed_blocks();
    if (includes_pending_appends && extent->pending_append_count > 0) {
      blocks.add(BlockRange{0, extent->admitted_end});
    }
    blocks = column.select_unrequired_blocks(extent_id, std::move(blocks));
    if (!blocks.empty()) {
      listing.extents.push_back(
          {extent_id, extent->identity.nonce, extent->identity.kind, blocks.get_ranges()});
    }
  }
  return listing;
}

// Ignores the blocks that the manifest requires, because a copy fails without them.
Result<void> check_listing_stored(const Column& column, const WitnessListing& listing) {
  const auto make_conflict = [&](std::string_view part_name) {
    return make_error(ErrorCode::Conflict, "the survivor of column {} lacks {} of this disk",
                      format_column_id(column.id), part_name);
  };
  if (listing.root_stamp && (!column.root || column.root->stamp < *listing.root_stamp)) {
    return make_conflict("the root");
  }
  if (column.get_manifest_stamp() < listing.manifest_stamp) {
    return make_conflict("the manifest");
  }
  if (listing.writer && column.writer != listing.writer &&
      (!column.writer || column.writer->generation <= listing.writer->generation)) {
    return make_conflict("the writer's binding");
  }
  for (const ReplicaExtent& listed : listing.extents) {
    Result<BlockSet> blocks = BlockSet::from_ranges(listed.stored_blocks, kExtentBlocksMax);
    FIRN_RETURN_IF_ERROR(blocks);
    BlockSet missing = column.select_unrequired_blocks(listed.extent_id, std::move(*blocks));
    if (const std::shared_ptr<Extent> extent = column.find_extent(listed.extent_id);
        extent && extent->identity == get_extent_identity(listed)) {
      missing.remove(extent->stored_blocks);
    }
    if (!missing.empty()) {
      return make_conflict(fmt::format("{} blocks of extent {}", missing.get_block_count(),
                                       format_extent_id(listed.extent_id)));
    }
  }
  return {};
}

}  // namespace

Task<Result<ListWitnessRequest::Reply>> DiskService::handle_request(ListWitnessRequest request) {
  const ColumnState& state = request.target.state;
  FIRN_CO_RETURN_IF_ERROR(validate_state(state));
  const Result<ColumnPointer> found = disk_->find_column(request.target.column_id);
  FIRN_CO_RETURN_IF_ERROR(found);
  Column& column = **found;
  ListWitnessRequest::Reply reply;
  if (column.rejects_state(state) || column.state.membership.version > state.membership.version ||
      are_contradictory(column.state.membership, state.membership)) {
    reply.status.newer_state = column.state;
    co_return reply;
  }
  // `is_proven` is too little, because it may come from a comparison with the survivor.
  if (!has_saved_states_ || !column.compared) {
    co_return make_error(ErrorCode::Unavailable,
                         "it may be an old image: it has restarted, and not been compared with all "
                         "active members of column {} since",
                         format_column_id(column.id));
  }
  disk_->install_state(column, state);
  // A failed disk installs nothing, but must reject older states here. Its next opening has the
  // saved state.
  column.state = state;
  catch_ups_.update_catch_up(*found);
  reply.listing = list_witness(column, disk_->get_health().has_value());
  FIRN_CO_RETURN_IF_ERROR(co_await saved_states_->save_state(column.id, state));
  co_return reply;
}

// The copy's target has changed the membership and so voided the catch-up, but not the proof.
Result<DiskService::ColumnPointer> DiskService::admit_request(
    const CompareWitnessRequest& request) {
  const Result<ColumnPointer> column = disk_->find_column(request.target.column_id);
  return admit_target(request.target, column && (*column)->is_proven ? CatchUpPolicy::Serve
                                                                     : CatchUpPolicy::Reject);
}

DiskService::Outcome DiskService::execute_request(ColumnPointer column,
                                                  CompareWitnessRequest& request,
                                                  ReplicaReply& /*reply*/) {
  co_await column->drain_appends();
  FIRN_CO_RETURN_IF_ERROR(check_listing_stored(*column, request.listing));
  co_return co_await commit_column(*column);
}

}  // namespace firn::storage
