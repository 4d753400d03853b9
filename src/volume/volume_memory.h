// Keeps a volume's block map and write buffer within their shares of the agent's memory, and loads
// the map pages on which the live counts depend.
#pragma once

#include "runtime/memory_budget.h"
#include "volume/log/log_writer.h"

namespace firn {

class VolumeMemory {
 public:
  struct Access {
    Access(auto& store)
        : environment(store.environment),
          name(store.name),
          columns(store.columns),
          extents(store.extents),
          map(store.map),
          pager(store.pager),
          writer(store.writer) {}

    VolumeEnvironment environment;
    const std::string& name;
    const ColumnSet& columns;
    const ExtentTable& extents;
    BlockMap& map;
    MapPager& pager;
    const RecordWriter& writer;
  };

  VolumeMemory(Access store, LogWriter& log, WriteBuffer& buffer);

  // Returns whether the buffer's share has room for `payload_bytes` beside the undurable bytes.
  bool admit_write(uint64_t payload_bytes, TimePoint now);

 private:
  Task<> hold_overdraft(uint64_t bytes);
  void request_buffer_growth(uint64_t payload_bytes, TimePoint now);
  uint64_t get_buffer_target() const;
  Task<> run_buffer_growth();
  void update_buffer_allowance();
  bool has_retention_ended() const;
  void update_idle_allowance();
  bool is_buffer_release_due() const;
  Task<> run_buffer_release();
  void update_map_allowance();
  bool is_settling_due() const;
  Task<> run_updates();
  Task<> run_settling();

  Access store_;
  LogWriter& log_;
  WriteBuffer& buffer_;
  MemoryBudget::Account map_account_;
  MemoryBudget::Account buffer_account_;
  MemoryBudget::Account idle_buffer_account_;
  uint64_t required_buffer_bytes_ = 0;  // The most since the last periodic update.
  uint64_t buffer_allowance_bytes_ = 0;
  uint64_t idle_allowance_bytes_ = 0;  // What the buffer keeps once has_retention_ended().
  bool is_file_system_low_ = false;
  uint64_t retained_buffer_bytes_ = 0;  // While `is_file_system_low_`.
  TimePoint next_request_time_;
  std::optional<MemoryBudget::Overdraft> overdraft_;
  TimePoint overdraft_use_time_;
  bool is_overdraft_sufficient_ = false;  // For the latest write that needed it.
  bool is_returning_overdraft_ = false;
  WorkQueue work_;
  uint64_t recent_bytes_ = 0;  // Offered in the interval that ends at `recent_end_time_`.
  TimePoint recent_end_time_;
  Condition growth_due_;
  Condition release_due_;
  Condition settling_due_;
  TaskScope tasks_;
};

}  // namespace firn
