// The attachments of one volume in generation order. Each starts from a prefix of its predecessor.
#pragma once

#include <deque>
#include <map>

#include "simulation/checker/attachment_history.h"

namespace firn::sim {

class VolumeHistory {
 public:
  // A rollback, or the creation of a clone.
  struct Replacement {
    Generation generation = 0;  // It takes effect before the next attachment after this one.
    SectorImage image;
    bool is_confirmed = false;  // Otherwise it may have no effect.
  };

  VolumeHistory(Report& report, PromiseLimits limits) : report_(report), limits_(limits) {}

  // Returns null for an attachment that was never added.
  AttachmentHistory* find_attachment(AttachmentId id);
  // From now on, attachments of lower generations must not answer.
  AttachmentHistory& add_attachment(AttachmentId id, Generation generation);
  // Adds the destination of a migration, which must continue from everything that `source` applied.
  AttachmentHistory& add_incoming(AttachmentId id, const AttachmentHistory& source);
  // Makes `incoming` the successor of `source`, and returns a lower bound of its generation.
  Generation record_handover(AttachmentHistory& source, AttachmentHistory& incoming);
  // Undoes the latest record_handover(), and returns the generation of `source`. That is valid only
  // if `incoming` has acknowledged no write, and serves no data from now on.
  Generation revert_handover(AttachmentHistory& source, AttachmentHistory& incoming);
  // Checks the whole-volume read that starts a connection.
  void check_image(AttachmentHistory& attachment, const SectorImage& image);
  Replacement& add_replacement(Generation generation, SectorImage image) {
    return replacements_.emplace_back(generation, std::move(image));
  }
  // Returns whether `image` is a state that the volume had after the first `count_min` operations
  // of `attachment`.
  bool is_later_state(const AttachmentHistory& attachment, size_t count_min,
                      const SectorImage& image) const;
  // A clone continues the tags of its parent in a range of its own.
  void set_last_tag(WriteTag tag) { last_tag_ = tag; }
  WriteTag allocate_tag() { return ++last_tag_; }

 private:
  // Returns whether replacements between the generations decide what `image` must be.
  bool check_replacements(Generation previous, Generation next, const SectorImage& image);
  bool has_replacement(Generation previous, Generation next) const;

  Report& report_;
  PromiseLimits limits_;
  std::map<Generation, AttachmentHistory> attachments_;
  std::multimap<Generation, AttachmentHistory> incoming_attachments_;
  std::deque<Replacement> replacements_;
  WriteTag last_tag_ = 0;
};

}  // namespace firn::sim
