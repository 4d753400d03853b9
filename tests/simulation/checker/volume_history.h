// The attachments of one volume in generation order. Each starts from a prefix of its predecessor.
#pragma once

#include <map>

#include "simulation/checker/attachment_history.h"

namespace firn::sim {

class VolumeHistory {
 public:
  VolumeHistory(Report& report, PromiseLimits limits) : report_(report), limits_(limits) {}

  // Returns null for an attachment that was never added.
  AttachmentHistory* find_attachment(AttachmentId id);
  // From `start_time` on, attachments of lower generations must not answer.
  AttachmentHistory& add_attachment(AttachmentId id, Generation generation, Duration start_time);
  // Adds the destination of a migration, which must continue from everything that `source` applied.
  AttachmentHistory& add_incoming(AttachmentId id, const AttachmentHistory& source);
  // Makes `incoming` the successor of `source`, and returns a lower bound of its generation.
  Generation record_handover(AttachmentHistory& source, AttachmentHistory& incoming);
  // Checks the whole-volume read that starts a connection.
  void check_image(AttachmentHistory& attachment, const SectorImage& image);
  WriteTag allocate_tag() { return ++last_tag_; }

 private:
  Report& report_;
  PromiseLimits limits_;
  std::map<Generation, AttachmentHistory> attachments_;
  std::multimap<Generation, AttachmentHistory> incoming_attachments_;
  WriteTag last_tag_ = 0;
};

}  // namespace firn::sim
