// The state directory of a simulated storage server.
#pragma once

#include <map>

#include "storage/history_monitor.h"

namespace firn::sim {

class MemoryStateFiles : public StateFiles {
 public:
  std::string read_file(const std::string& name) override {
    return files_.contains(name) ? files_.at(name) : "";
  }
  Result<void> write_file(const std::string& name, const std::string& content) override {
    if (is_read_only_) {
      return make_error(ErrorCode::Io, "the state directory is read-only");
    }
    files_[name] = content;
    return {};
  }
  bool has_file_with_prefix(const std::string& prefix) override {
    const auto file = files_.lower_bound(prefix);
    return file != files_.end() && file->first.starts_with(prefix);
  }
  void make_read_only() { is_read_only_ = true; }

 private:
  bool is_read_only_ = false;
  std::map<std::string, std::string> files_;
};

}  // namespace firn::sim
