// The requests that carry a manifest as a difference or in pages.
#include "storage/disk_service.h"

namespace firn::storage {

DiskService::Outcome DiskService::execute_request(ColumnPointer column,
                                                  PutManifestDeltaRequest& request,
                                                  ManifestUpdateReply& reply) {
  FIRN_CO_RETURN_IF_ERROR(disk_->put_manifest_delta(*column, request.delta));
  reply.is_stored = column->get_manifest_stamp() >= request.delta.changes.stamp;
  co_await catch_ups_.repeat_catch_up_if_incomplete(column,
                                                    std::move(request.delta.changes.extents));
  co_return co_await commit_column(*column);
}

DiskService::Outcome DiskService::execute_request(ColumnPointer column,
                                                  PutManifestPageRequest& request,
                                                  ManifestUpdateReply& reply) {
  if (column->get_manifest_stamp() < request.page.stamp) {
    FIRN_CO_RETURN_IF_ERROR(disk_->check_manifest_space(*column, request.total_row_count));
    Result<std::optional<Manifest>> manifest = column->manifest_pages.add_page(request);
    FIRN_CO_RETURN_IF_ERROR(manifest);
    if (!*manifest) {
      co_return co_await disk_->wait_until_state_durable(*column);
    }
    FIRN_CO_RETURN_IF_ERROR(disk_->put_manifest(*column, **manifest));
    co_await catch_ups_.repeat_catch_up_if_incomplete(column, std::move((*manifest)->extents));
  }
  reply.is_stored = true;
  co_return co_await commit_column(*column);
}

Task<Result<ReadManifestPageRequest::Reply>> DiskService::handle_request(
    ReadManifestPageRequest request) {
  const Result<ColumnPointer> column = disk_->find_column(request.column_id);
  FIRN_CO_RETURN_IF_ERROR(column);
  Result<Manifest> page = (*column)->manifest_pages.read_page((*column)->manifest, request);
  FIRN_CO_RETURN_IF_ERROR(page);
  ReadManifestPageRequest::Reply reply{std::move(page->extents)};
  co_return reply;
}

}  // namespace firn::storage
