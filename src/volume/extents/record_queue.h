// The order in which records that wait for a column get one.
#pragma once

#include <map>

#include "runtime/task.h"

namespace firn {

class RecordQueue {
 public:
  // A record is in the queue for the lifetime of this object.
  class Entry {
   public:
    // A lower `order_key` goes first, and equal ones go in the order of their arrival.
    Entry(RecordQueue& queue, uint64_t order_key)
        : entries_(queue.entries_), position_(entries_.emplace(order_key, &became_first_)) {}
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() {
      const bool was_first = is_first();
      entries_.erase(position_);
      if (was_first && !entries_.empty()) {
        entries_.begin()->second->notify_all();
      }
    }

    // Becomes false again when an entry with a lower key arrives.
    bool is_first() const { return position_ == entries_.begin(); }
    Condition& get_first_condition() { return became_first_; }

   private:
    Condition became_first_;
    std::multimap<uint64_t, Condition*>& entries_;
    std::multimap<uint64_t, Condition*>::iterator position_;
  };

 private:
  std::multimap<uint64_t, Condition*> entries_;
};

}  // namespace firn
