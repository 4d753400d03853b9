#include "storage/saved_column_states.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/column.h"

namespace firn::storage {
namespace {

constexpr Duration kLoadTimeout = 2s;
// Keeps the value below 400 KB.
constexpr size_t kEntryCountMax = 3000;

}  // namespace

SavedColumnStates::SavedColumnStates(Clock& clock, MetadataStore& metadata, StateFileAccess files,
                                     DiskId disk_id)
    : clock_(clock),
      metadata_(metadata),
      files_(std::move(files)),
      key_(std::string(kSavedColumnStatesPrefix) + format_id(disk_id)),
      file_name_("survivor-" + format_id(disk_id)) {}

Task<Result<void>> SavedColumnStates::load_states() {
  const Result<void> file_loaded = co_await run_with_timeout(clock_, kLoadTimeout, load_file());
  const Result<Revision> key_loaded = co_await run_with_timeout(clock_, kLoadTimeout, load_key());
  FIRN_CO_RETURN_IF_ERROR(key_loaded);
  co_return file_loaded;
}

Task<Result<void>> SavedColumnStates::load_file() {
  if (files_.read_file) {
    const Result<std::string> text = co_await files_.read_file(file_name_);
    FIRN_CO_RETURN_IF_ERROR(text);
    adopt_entries(*text, file_name_);
  }
  co_return Result<void>();
}

Task<Result<Revision>> SavedColumnStates::load_key() {
  const Result<KeyValue> entry = co_await metadata_.get(key_);
  FIRN_CO_RETURN_IF_ERROR(entry);
  adopt_entries(entry->value.value_or(""), key_);
  co_return entry->revision;
}

void SavedColumnStates::adopt_entries(const std::string& text, const std::string& source_name) {
  if (text.empty()) {
    return;
  }
  std::string bytes;
  const bool is_base64 = absl::Base64Unescape(text, &bytes);
  const auto entries = decode_envelope<SavedEntries>(as_byte_span(bytes));
  if (!is_base64 || !entries) {
    spdlog::warn("ignoring the damaged column states in {}", source_name);
    return;
  }
  for (const Entry& entry : entries->entries) {
    if (validate_state(entry.state) && add_entry(entry)) {
      loaded_states_[entry.column_id] = entry.state;
    }
  }
}

bool SavedColumnStates::add_entry(const Entry& entry) {
  const auto known = std::ranges::find(entries_, entry.column_id, &Entry::column_id);
  if (known != entries_.end()) {
    if (!is_newer_state(entry.state, known->state)) {
      return false;
    }
    entries_.erase(known);
  } else if (entries_.size() == kEntryCountMax) {
    entries_.erase(entries_.begin());
  }
  entries_.push_back(entry);
  ++change_count_;
  return true;
}

Task<Result<void>> SavedColumnStates::save_state(ColumnId column_id, ColumnState state) {
  add_entry({column_id, std::move(state)});
  const uint64_t required_count = change_count_;
  const Semaphore::Permit permit = co_await save_mutex_.acquire();
  if (saved_change_count_ >= required_count) {
    co_return Result<void>();
  }
  const Result<Revision> revision = co_await load_key();
  FIRN_CO_RETURN_IF_ERROR(revision);
  const uint64_t change_count = change_count_;
  const Buffer bytes = encode_envelope(SavedEntries{entries_});
  const std::optional<std::string> text =
      absl::Base64Escape(std::string(as_string_view(bytes.get_span())));
  if (files_.write_file) {
    const Result<void> written = co_await files_.write_file(file_name_, *text);
    FIRN_CO_RETURN_IF_ERROR(written);
  }
  const Result<Revision> stored = co_await metadata_.compare_and_swap(key_, *revision, text);
  FIRN_CO_RETURN_IF_ERROR(stored);
  saved_change_count_ = change_count;
  co_return Result<void>();
}

}  // namespace firn::storage
