#include "simulation/checker/volume_history.h"

#include <algorithm>

namespace firn::sim {

AttachmentHistory* VolumeHistory::find_attachment(AttachmentId id) {
  for (auto& [generation, attachment] : attachments_) {
    if (attachment.get_id() == id) {
      return &attachment;
    }
  }
  return nullptr;
}

AttachmentHistory& VolumeHistory::add_attachment(AttachmentId id, Generation generation,
                                                 Duration start_time) {
  const auto [added, is_new] = attachments_.try_emplace(generation, report_, limits_, id);
  if (!is_new) {
    report_.add_violation("P6: two attachments have generation={}", generation);
  }
  // Replies to concurrent attach requests may arrive in either order.
  for (auto& [other_generation, attachment] : attachments_) {
    if (other_generation != attachments_.rbegin()->first) {
      attachment.record_successor_start(start_time);
    }
  }
  return added->second;
}

AttachmentHistory& VolumeHistory::add_incoming(AttachmentId id, const AttachmentHistory& source) {
  const auto source_entry = std::ranges::find_if(
      attachments_, [&](const auto& entry) { return &entry.second == &source; });
  AttachmentHistory& incoming =
      incoming_attachments_
          .emplace(source_entry->first + 1, AttachmentHistory(report_, limits_, id))
          ->second;
  incoming.set_base_image(source.get_applied_image());
  return incoming;
}

Generation VolumeHistory::record_handover(AttachmentHistory& source, AttachmentHistory& incoming) {
  const auto entry = std::ranges::find_if(
      incoming_attachments_, [&](const auto& other) { return &other.second == &incoming; });
  const auto added = attachments_.insert(incoming_attachments_.extract(entry));
  FIRN_CHECK(added.inserted);
  source.record_successor_start(report_.get_time());
  source.record_clean_end();
  source.check_recovery(incoming.get_base_image());
  return added.position->first;
}

void VolumeHistory::check_image(AttachmentHistory& attachment, const SectorImage& image) {
  if (!attachment.get_base_image().empty()) {
    attachment.check_reconnection(image);
    return;
  }
  // The nearest attachments that served data. The others accepted no writes.
  AttachmentHistory* predecessor = nullptr;
  AttachmentHistory* successor = nullptr;
  bool is_later = false;
  for (auto& [generation, other] : attachments_) {
    is_later |= &other == &attachment;
    if (!other.get_base_image().empty() && successor == nullptr) {
      (is_later ? successor : predecessor) = &other;
    }
  }
  if (successor != nullptr) {
    if (image != successor->get_base_image()) {
      report_.add_violation("P1: attachment={:x} served another prefix than its successor={:x}",
                            attachment.get_id(), successor->get_id());
    }
  } else if (predecessor != nullptr) {
    predecessor->check_recovery(image);
  } else if (std::ranges::any_of(image, [](WriteTag tag) { return tag != 0; })) {
    report_.add_violation("P4: a new volume does not read as zeros");
  }
  attachment.set_base_image(image);
}

}  // namespace firn::sim
