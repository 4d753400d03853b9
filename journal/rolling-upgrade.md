# Fields that a release adds

## Problem

The decoder ignored trailing bytes but failed on missing ones, so a new daemon could not read an old daemon's
message. Metadata records had the same fault and a worse one: an old agent that rewrote a volume record erased
the keys that it did not know.

## Options

| Option | Verdict |
|---|---|
| Accept any message that ends at a field boundary | One line, but an empty fence reply would mean "no root", and disk formats share the decoder. |
| Negotiate a version per connection | Every struct needs one layout per version. |
| Tagged fields (Protocol Buffers) | A new dependency and slower encoding on the append path, for every field. |
| An explicit block of added fields with its size | Chosen. Existing fields stay mandatory. Costs 4 bytes, only in structs that opt in. |

A nested struct cannot acquire the block later, because nothing marks its end. The four that are likely to grow
have an empty one: `ReplicaStatus`, `DiskStatus`, `ColumnSummary` and `VolumeStatus`. A static assertion keeps the
block out of disk envelopes.

Records keep unknown top-level keys. Unknown keys inside an attachment or a column are still dropped, so a release
must add such data at the top level.

Versions come from asking each daemon, not from its record, which would also show a version for a dead one.

## Check

The upgrade test was run once in each direction between this build and one with added fields in `ReplicaStatus`,
`ColumnSummary`, `HeartbeatRequest`, `AppendRequest` and the volume record, on three and on four servers. QEMU's
client saw no error and no wrong data. In CI the two builds differ only in their build id.
