#include "metadata/project_quota.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <unordered_map>

#include "base/quantities.h"
#include "metadata/group_quota.h"
#include "metadata/outdated_record.h"
#include "metadata/project_records.h"
#include "metadata/rebuild_state.h"

namespace firn {
namespace {

// An empty volume keeps a few extent slots, and a disk has 1 KiB for labels per column.
constexpr uint64_t kBaseVolumeCount = 32;
constexpr uint64_t kQuotaBytesPerVolume = 256 * kMiB;
constexpr uint64_t kLabelBytesPerVolume = kKiB;

// What a quota limits.
struct Charge {
  uint64_t volume_count = 0;
  uint64_t size_bytes = 0;
  uint64_t label_bytes = 0;  // As the records store them.

  void add_volume(const VolumeRecord& volume) {
    ++volume_count;
    size_bytes += volume.size_bytes;
    for (const UserLabel& label : volume.labels) {
      label_bytes += nlohmann::json{{"key", label.key}, {"value", label.value}}
                         .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)
                         .size();
    }
  }
};

// Returns by how much each figure rises in the project of `next`.
Charge compute_growth(const std::optional<VolumeRecord>& previous, const VolumeRecord& next) {
  Charge before;
  if (previous && previous->is_in_project(next.get_project())) {
    before.add_volume(*previous);
  }
  Charge after;
  after.add_volume(next);
  return {after.volume_count - before.volume_count,
          after.size_bytes - std::min(after.size_bytes, before.size_bytes),
          after.label_bytes - std::min(after.label_bytes, before.label_bytes)};
}

// `total` includes `growth`. A figure that does not grow may be above its limit.
Result<void> check_limits(const ProjectRecord& project, const Charge& total, const Charge& growth) {
  if (growth.size_bytes != 0 && total.size_bytes > project.quota_bytes) {
    return make_error(ErrorCode::QuotaExceeded,
                      "project '{}' has provisioned {} of its quota of {}, and this requires {} "
                      "more; delete a volume, or raise the quota",
                      project.name, format_size(total.size_bytes - growth.size_bytes),
                      format_size(project.quota_bytes), format_size(growth.size_bytes));
  }
  const uint64_t volume_count_max = kBaseVolumeCount + (project.quota_bytes / kQuotaBytesPerVolume);
  if (growth.volume_count != 0 && total.volume_count > volume_count_max) {
    return make_error(ErrorCode::QuotaExceeded,
                      "project '{}' has {} volumes, and its quota allows {}; delete a volume, or "
                      "raise the quota by {} for each further one",
                      project.name, total.volume_count - growth.volume_count, volume_count_max,
                      format_size(kQuotaBytesPerVolume));
  }
  const uint64_t label_bytes_max = volume_count_max * kLabelBytesPerVolume;
  if (growth.label_bytes != 0 && total.label_bytes > label_bytes_max) {
    return make_error(ErrorCode::QuotaExceeded,
                      "the labels of project '{}' would have {}, and its quota allows {}; remove "
                      "labels, or raise the quota",
                      project.name, format_size(total.label_bytes), format_size(label_bytes_max));
  }
  return {};
}

std::unexpected<Error> make_unknown_charge_error(const ProjectRecord& project) {
  return make_error(
      ErrorCode::Unavailable,
      "the charge of project '{}' is unknown until `firn metadata rebuild` is complete",
      project.name);
}

// Returns the charge of `project` with `next` in place of the records of those names.
Task<Result<Charge>> load_charge(MetadataStore& store, ProjectRecord project,
                                 std::vector<VolumeRecord> next) {
  const Result<ProjectRecords> state = co_await get_project_records_state(store, project.name);
  FIRN_CO_RETURN_IF_ERROR(state);
  if (*state == ProjectRecords::Incomplete) {
    co_return make_unknown_charge_error(project);
  }
  // A record that cannot be decoded may be in the project.
  const auto records = co_await list_records<VolumeRecord>(store);
  FIRN_CO_RETURN_IF_ERROR(records);
  std::vector<const VolumeRecord*> volumes;
  volumes.reserve(next.size() + records->size());
  for (const VolumeRecord& record : next) {
    volumes.push_back(&record);
  }
  for (const VolumeRecord& record : *records) {
    if (std::ranges::count(next, record.name, &VolumeRecord::name) == 0) {
      volumes.push_back(&record);
    }
  }
  const std::vector<const VolumeRecord*> charged = list_charged_volumes(volumes);
  // A deleted parent is charged for its clones, of which a deferred one has no record.
  if (*state == ProjectRecords::OthersDeferred &&
      std::ranges::any_of(volumes, [&](const VolumeRecord* volume) {
        return volume->is_retired() && is_charged_to(*volume, project) &&
               std::ranges::count(charged, volume->id, &VolumeRecord::id) == 0;
      })) {
    co_return make_unknown_charge_error(project);
  }
  Charge charge;
  for (const VolumeRecord* volume : charged) {
    if (is_charged_to(*volume, project)) {
      FIRN_CO_RETURN_IF_ERROR(check_record_current(*volume));
      charge.add_volume(*volume);
    }
  }
  co_return charge;
}

// The volumes in `next` have one project, whose entry is returned.
Task<Result<KeyValue>> check_growth(MetadataStore& store, std::vector<VolumeRecord> next,
                                    Charge growth) {
  const ProjectIdentity identity = next.front().get_project();
  const Result<KeyValue> entry = co_await store.get(get_record_key<ProjectRecord>(identity.name));
  FIRN_CO_RETURN_IF_ERROR(entry);
  FIRN_CO_RETURN_IF_ERROR(co_await check_project_not_deleted(store, identity));
  const auto project = decode_optional_record<ProjectRecord>(*entry);
  FIRN_CO_RETURN_IF_ERROR(project);
  if (!*project) {
    co_return make_error(ErrorCode::Conflict,
                         "project '{0}' has no record, so its quota is unknown; run `firn project "
                         "create {0}`",
                         identity.name);
  }
  if ((*project)->quota_bytes != 0) {
    const Result<Charge> total = co_await load_charge(store, **project, std::move(next));
    FIRN_CO_RETURN_IF_ERROR(total);
    FIRN_CO_RETURN_IF_ERROR(check_limits(**project, *total, growth));
  }
  co_return entry;
}

}  // namespace

std::vector<const VolumeRecord*> list_charged_volumes(
    std::span<const VolumeRecord* const> volumes) {
  std::vector<const VolumeRecord*> charged;
  std::unordered_map<VolumeId, const VolumeRecord*> retired;
  for (const VolumeRecord* volume : volumes) {
    if (volume->is_retired()) {
      retired[volume->id] = volume;
    } else {
      charged.push_back(volume);
    }
  }
  // A deletion writes the retired record before it removes the original one.
  for (const VolumeRecord* volume : charged) {
    retired.erase(volume->id);
  }
  for (size_t index = 0; index < charged.size(); ++index) {
    if (const std::optional<CloneOrigin>& origin = charged[index]->origin) {
      if (const auto parent = retired.extract(origin->volume_id)) {
        charged.push_back(parent.mapped());
      }
    }
  }
  return charged;
}

// A deleted parent can outlive its project, whose name can then pass to another.
bool is_charged_to(const VolumeRecord& volume, const ProjectRecord& project) {
  return volume.project == project.name &&
         (!volume.is_retired() || volume.is_in_project({project.name, project.id}));
}

bool is_project_growth(const std::optional<VolumeRecord>& previous, const VolumeRecord& next) {
  if (next.project.empty() || next.is_retired()) {
    return false;
  }
  const Charge growth = compute_growth(previous, next);
  return growth.volume_count != 0 || growth.size_bytes != 0 || growth.label_bytes != 0;
}

Task<Result<KeyValue>> check_project_growth(MetadataStore& store,
                                            std::optional<VolumeRecord> previous,
                                            VolumeRecord next) {
  const Charge growth = compute_growth(previous, next);
  std::vector<VolumeRecord> volumes;
  volumes.push_back(std::move(next));
  co_return co_await check_growth(store, std::move(volumes), growth);
}

Task<Result<void>> check_group_quota(MetadataStore& store, std::vector<VolumeRecord> volumes) {
  Charge growth;
  for (const VolumeRecord& volume : volumes) {
    growth.add_volume(volume);
  }
  const Result<KeyValue> entry = co_await check_growth(store, std::move(volumes), growth);
  FIRN_CO_RETURN_IF_ERROR(entry);
  co_return Result<void>();
}

}  // namespace firn
