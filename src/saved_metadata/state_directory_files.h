// The files of one storage server in its state directory.
#pragma once

#include "storage/history_monitor.h"
#include "support/files.h"

namespace firn {

class StateDirectoryFiles : public StateFiles {
 public:
  // The path of each file is `path_prefix` followed by its name.
  explicit StateDirectoryFiles(std::string path_prefix) : path_prefix_(std::move(path_prefix)) {}

  std::string read_file(const std::string& name) override {
    return firn::read_file(path_prefix_ + name).value_or("");
  }

  Result<void> write_file(const std::string& name, const std::string& content) override {
    return firn::write_file(path_prefix_ + name, content);
  }

  bool has_file_with_prefix(const std::string& prefix) override {
    const Path path_prefix = path_prefix_ + prefix;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path_prefix.parent_path(), error), end;
         entry != end; entry.increment(error)) {
      if (entry->path().native().starts_with(path_prefix.native())) {
        return true;
      }
    }
    return false;
  }

 private:
  std::string path_prefix_;
};

}  // namespace firn
