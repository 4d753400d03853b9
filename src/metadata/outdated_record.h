// Volume records of a metadata store that was rolled back, for example to an etcd snapshot.
//
// Disks and writers learn only states that the store has committed. So a record that is read after
// such a state was seen, and lacks it, proves a rollback. Whoever finds this sets `is_outdated`.
// get_volume() and update_volume() then refuse the record until it is rebuilt.
#pragma once

#include "metadata/record_store.h"

namespace firn {

// True if both have the same version and other members.
bool are_contradictory(const ColumnMembership& first, const ColumnMembership& second);

// Whether `record` precedes or contradicts this membership of its column `column_index`.
bool is_membership_behind(const VolumeRecord& record, uint32_t column_index,
                          const ColumnMembership& membership);
// Whether `record` precedes or contradicts this state of its column `column_index`. False for a
// volume that is being deleted, whose retired record may have a later state.
bool is_record_behind(const VolumeRecord& record, uint32_t column_index, Generation generation,
                      const ColumnMembership& membership);

// True if `record` has never had the attachment. False if it may have forgotten it, and for id 0.
bool lacks_attachment(const VolumeRecord& record, AttachmentId attachment_id);
// Returns the stamp of the record in a label, or the lowest one if that cannot be decoded.
SettingsStamp decode_settings_stamp(std::string_view labeled_record);

// Marks the record of `volume` as outdated if, read again, it satisfies `is_behind`. Succeeds if it
// has no such mark afterwards.
Task<Result<void>> mark_outdated_if(MetadataStore& store, VolumeRecord volume,
                                    std::function<bool(const VolumeRecord&)> is_behind);

// Fails with ErrorCode::Unavailable if `record` is marked as outdated.
Result<void> check_record_current(const VolumeRecord& record);

// Returns true if the record of volume `name` is outdated, and is restored within a few seconds.
Task<bool> wait_for_restoration(Clock& clock, MetadataStore& store, std::string name);

}  // namespace firn
