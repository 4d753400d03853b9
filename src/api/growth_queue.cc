#include "api/growth_queue.h"

#include "base/units.h"
#include "metadata/provisioning_records.h"

namespace firn {
namespace {

// Each request has its own thread and event loop, which its timeout needs.
constexpr Duration kQueuePollInterval = 2ms;

}  // namespace

Task<Result<Revision>> GrowthQueue::Store::commit_writes(std::vector<KeyValue> writes) {
  if (writes.size() != 2 || !writes[0].key.starts_with(VolumeRecord::kPrefix) ||
      !writes[1].key.starts_with(ProjectRecord::kPrefix)) {
    co_return co_await base_->commit_writes(std::move(writes));
  }
  const std::string project_key = writes[1].key;
  if (queue_.get_first_store(project_key) != nullptr) {
    co_await wait_until_first(project_key);
  }
  const Result<Revision> revision = co_await base_->commit_writes(std::move(writes));
  if (has_error_code(revision, ErrorCode::Conflict)) {
    co_await wait_until_first(project_key);
  } else {
    leave_queue();
  }
  co_return revision;
}

Task<> GrowthQueue::Store::wait_until_first(std::string project_key) {
  if (project_key_ != project_key) {
    leave_queue();
    project_key_ = project_key;
    const std::scoped_lock lock(queue_.mutex_);
    queue_.stores_[project_key].push_back(this);
  }
  while (queue_.get_first_store(project_key) != this) {
    co_await clock_.sleep_for(kQueuePollInterval);
  }
}

void GrowthQueue::Store::leave_queue() {
  const std::scoped_lock lock(queue_.mutex_);
  if (const auto entry = queue_.stores_.find(project_key_); entry != queue_.stores_.end()) {
    std::erase(entry->second, this);
    if (entry->second.empty()) {
      queue_.stores_.erase(entry);
    }
  }
  project_key_.clear();
}

const GrowthQueue::Store* GrowthQueue::get_first_store(const std::string& project_key) {
  const std::scoped_lock lock(mutex_);
  const auto entry = stores_.find(project_key);
  return entry == stores_.end() ? nullptr : entry->second.front();
}

}  // namespace firn
