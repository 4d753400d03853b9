#include "support/rbd_export.h"

#include <algorithm>

#include "base/text.h"
#include "support/output.h"

namespace firn {
namespace {

// Returns a discarded value for output that is no JSON.
Result<Json> query_rbd(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), "rbd");
  arguments.emplace_back("--format=json");
  const Result<std::string> output = capture_output(std::move(arguments));
  FIRN_RETURN_IF_ERROR(output);
  return Json::parse(*output, nullptr, false);
}

Json get_member(const Json& document, const char* key) {
  return document.contains(key) ? document[key] : Json();
}

}  // namespace

Result<std::vector<RbdExport::Snapshot>> RbdExport::list_snapshots() const {
  const Result<Json> image = query_rbd({"info", image_name_});
  FIRN_RETURN_IF_ERROR(image);
  const Result<Json> rows = query_rbd({"snap", "ls", image_name_});
  FIRN_RETURN_IF_ERROR(rows);
  // It contains the image's id, and images of format 1 have it too.
  const Json prefix = get_member(*image, "block_name_prefix");
  if (!prefix.is_string() || !rows->is_array() || !std::ranges::all_of(*rows, [](const Json& row) {
        return get_member(row, "id").is_number_unsigned() && get_member(row, "name").is_string();
      })) {
    return make_error(ErrorCode::Corrupt, "`rbd info` or `rbd snap ls` states no ids for {}",
                      quote_text(image_name_));
  }
  std::vector<Snapshot> snapshots;
  for (const Json& row : *rows) {
    const uint64_t sequence = row["id"];
    // No name of a snapshot has '@', so the id differs from those of supplied diffs.
    const std::string identity = fmt::format("{}@{}", prefix.get<std::string>(), sequence);
    snapshots.push_back({hash_rbd_identity(identity), sequence, row["name"]});
  }
  return snapshots;
}

Result<void> RbdExport::find_snapshot(const std::string& specification) {
  const size_t separator = specification.find('@');
  if (separator == std::string::npos || separator == 0 || specification.starts_with('-')) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid rbd snapshot {}: write it as POOL/IMAGE@SNAPSHOT",
                      quote_text(specification));
  }
  image_name_ = specification.substr(0, separator);
  Result<std::vector<Snapshot>> snapshots = list_snapshots();
  FIRN_RETURN_IF_ERROR(snapshots);
  const auto snapshot =
      std::ranges::find(*snapshots, specification.substr(separator + 1), &Snapshot::name);
  if (snapshot == snapshots->end()) {
    return make_error(ErrorCode::NotFound, "the rbd snapshot {} does not exist",
                      quote_text(specification));
  }
  snapshot_ = *snapshot;
  std::erase_if(*snapshots,
                [&](const Snapshot& other) { return other.sequence >= snapshot_.sequence; });
  earlier_snapshots_ = std::move(*snapshots);
  return {};
}

Result<void> RbdExport::start(std::optional<Snapshot> base, bool copies_whole_objects) {
  const std::string specification = image_name_ + "@" + snapshot_.name;
  std::vector<std::string> arguments = {"rbd", "export-diff", "--no-progress", specification, "-"};
  if (base) {
    arguments.push_back("--from-snap=" + base->name);
  }
  if (copies_whole_objects) {
    arguments.emplace_back("--whole-object");
  }
  Result<FileDescriptor> pipe = process_.start(std::move(arguments));
  FIRN_RETURN_IF_ERROR(pipe);
  Result<ImageInput> input = ImageInput::open(specification, std::move(*pipe));
  FIRN_RETURN_IF_ERROR(input);
  input_ = std::move(*input);
  Result<RbdDiffReader> reader =
      RbdDiffReader::open([this](std::span<uint8_t> bytes) { return read_output(bytes); }, {});
  FIRN_RETURN_IF_ERROR(reader);
  reader_ = std::move(*reader);
  image_ = reader_->get_image();
  if (image_.snapshot_id != hash_rbd_identity(snapshot_.name) ||
      image_.base_snapshot_id != (base ? hash_rbd_identity(base->name) : 0)) {
    return make_error(ErrorCode::Corrupt, "`rbd export-diff` wrote other snapshots than {}",
                      quote_text(specification));
  }
  image_.volume_name = image_name_;
  image_.snapshot_id = snapshot_.id;
  image_.base_snapshot_id = base ? base->id : 0;
  return {};
}

Result<size_t> RbdExport::read_output(std::span<uint8_t> destination) {
  const Result<size_t> size = input_->read(destination);
  if (size && *size < destination.size()) {
    FIRN_RETURN_IF_ERROR(process_.wait_for_exit());
  }
  return size;
}

Result<void> RbdExport::check_ids() const {
  const Result<std::vector<Snapshot>> snapshots = list_snapshots();
  FIRN_RETURN_IF_ERROR(snapshots);
  const auto is_unchanged = [&](const Snapshot& expected) {
    const auto current = std::ranges::find(*snapshots, expected.name, &Snapshot::name);
    return current != snapshots->end() && current->id == expected.id;
  };
  const auto base = std::ranges::find(earlier_snapshots_, image_.base_snapshot_id, &Snapshot::id);
  if (!is_unchanged(snapshot_) || (base != earlier_snapshots_.end() && !is_unchanged(*base))) {
    return make_error(ErrorCode::Conflict,
                      "the image {} or a snapshot of it was deleted or renamed during the export",
                      quote_text(image_name_));
  }
  return {};
}

ChunkSource RbdExport::make_source() {
  return [this, reader = *reader_]() mutable -> Result<Chunk> {
    Result<Chunk> chunk = reader.read_chunk();
    if (chunk && chunk->end_offset == image_.size_bytes) {
      FIRN_RETURN_IF_ERROR(check_ids());
    }
    return chunk;
  };
}

}  // namespace firn
