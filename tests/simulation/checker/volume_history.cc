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

AttachmentHistory& VolumeHistory::add_attachment(AttachmentId id, Generation generation) {
  const auto [added, is_new] = attachments_.try_emplace(generation, report_, limits_, id);
  if (!is_new) {
    report_.add_violation("P6: two attachments have generation={}", generation);
  }
  // Replies to concurrent attach requests may arrive in either order.
  for (auto& [other_generation, attachment] : attachments_) {
    if (other_generation != attachments_.rbegin()->first) {
      attachment.record_successor_start();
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
  source.record_successor_start();
  source.record_clean_end();
  source.check_recovery(incoming.get_base_image());
  return added.position->first;
}

Generation VolumeHistory::revert_handover(AttachmentHistory& source, AttachmentHistory& incoming) {
  FIRN_CHECK(&attachments_.rbegin()->second == &incoming);
  incoming_attachments_.insert(attachments_.extract(std::prev(attachments_.end())));
  FIRN_CHECK(&attachments_.rbegin()->second == &source);
  incoming.record_revocation();
  source.revert_end();
  return attachments_.rbegin()->first;
}

bool VolumeHistory::has_replacement(Generation previous, Generation next) const {
  return std::ranges::any_of(replacements_, [&](const Replacement& replacement) {
    return previous <= replacement.generation && replacement.generation < next;
  });
}

// The last confirmed one counts. An unconfirmed request may take effect even after that.
bool VolumeHistory::check_replacements(Generation previous, Generation next,
                                       const SectorImage& image) {
  const Replacement* confirmed = nullptr;
  bool matches_unconfirmed = false;
  for (const Replacement& replacement : replacements_) {
    if (previous <= replacement.generation && replacement.generation < next) {
      matches_unconfirmed |= !replacement.is_confirmed && replacement.image == image;
      confirmed = replacement.is_confirmed ? &replacement : confirmed;
    }
  }
  if (confirmed != nullptr &&
      report_.evaluate_check("rollback_content", confirmed->image != image,
                             {{"unconfirmed_rollback", matches_unconfirmed}})) {
    report_.add_violation("snapshot: generation={} lacks the content of its rollback or origin",
                          next);
  }
  return !report_.should_check("P1_recovery", {{"rollback_or_clone", confirmed != nullptr},
                                               {"unconfirmed_rollback", matches_unconfirmed}});
}

bool VolumeHistory::is_later_state(const AttachmentHistory& attachment, size_t count_min,
                                   const SectorImage& image) const {
  std::optional<Generation> first_generation;
  for (const auto& [generation, other] : attachments_) {
    first_generation = &other == &attachment ? generation : first_generation;
    if (first_generation &&
        other.find_shortest_prefix(image, &other == &attachment ? count_min : 0)) {
      return true;
    }
  }
  return std::ranges::any_of(replacements_,
                             [&](const Replacement& replacement) {
                               return replacement.generation >= first_generation &&
                                      replacement.image == image;
                             }) ||
         std::ranges::any_of(incoming_attachments_, [&](const auto& entry) {
           return entry.second.find_shortest_prefix(image, 0).has_value();
         });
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
  Generation own_generation = 0;
  Generation predecessor_generation = 0;
  Generation successor_generation = 0;
  for (auto& [generation, other] : attachments_) {
    is_later |= &other == &attachment;
    own_generation = &other == &attachment ? generation : own_generation;
    if (!other.get_base_image().empty() && successor == nullptr) {
      (is_later ? successor : predecessor) = &other;
      (is_later ? successor_generation : predecessor_generation) = generation;
    }
  }
  if (successor != nullptr &&
      report_.should_check("P1_successor_prefix",
                           {{"rollback", has_replacement(own_generation, successor_generation)}})) {
    if (image != successor->get_base_image()) {
      report_.add_violation("P1: attachment={:x} served another prefix than its successor={:x}",
                            attachment.get_id(), successor->get_id());
    }
  } else if (check_replacements(predecessor_generation, own_generation, image)) {
    report_.increment_counter(predecessor != nullptr ? "snapshot.rollback_verified"
                                                     : "snapshot.clone_verified");
  } else if (predecessor != nullptr) {
    predecessor->check_recovery(image);
  } else if (std::ranges::any_of(image, [](WriteTag tag) { return tag != 0; })) {
    report_.add_violation("P4: a new volume does not read as zeros");
  }
  attachment.set_base_image(image);
}

}  // namespace firn::sim
