"""Edits stored structures and their checksums, following the formats in docs/internals."""

import struct
from typing import Iterator

from support.checksums import compute_crc32c

_HEADER_BYTES = 16
_BLOCK_BYTES = 4096
_BLOCK_DATA_BYTES = 4064
_TRAILER = struct.Struct("<QHHIIII")
_BUFFER_BOOT_ID_OFFSET = 32
MAGICS_IN_RECORDS = (b"FENT", b"FMAP", b"FDIR", b"FIDX")


def _get_envelope_end(data: bytearray, offset: int) -> int:
    return offset + _HEADER_BYTES + int.from_bytes(data[offset + 12:offset + 16], "little")


def _encode_checksum(data: bytearray, offset: int) -> bytes:
    return struct.pack("<I", compute_crc32c(data[offset + 8:_get_envelope_end(data, offset)]))


def _update_checksum(data: bytearray, offset: int) -> None:
    data[offset + 4:offset + 8] = _encode_checksum(data, offset)


def _find_envelopes(data: bytearray, magic: bytes) -> Iterator[int]:
    """Yields the offsets of the intact envelopes that lie wholly within `data`."""
    offset = data.find(magic)
    while offset >= 0:
        if (_get_envelope_end(data, offset) <= len(data)
                and data[offset + 4:offset + 8] == _encode_checksum(data, offset)):
            yield offset
        offset = data.find(magic, offset + 1)


def set_envelope_version(data: bytearray, magic: bytes, version: int) -> int:
    """Returns the number of envelopes with `magic`."""
    offsets = list(_find_envelopes(data, magic))
    for offset in offsets:
        struct.pack_into("<I", data, offset + 8, version)
        _update_checksum(data, offset)
    return len(offsets)


def set_buffer_boot_id(buffer: bytearray, boot_id: int) -> None:
    struct.pack_into("<Q", buffer, _BUFFER_BOOT_ID_OFFSET, boot_id)
    _update_checksum(buffer, 0)


def _find_records(disk: bytearray) -> Iterator[tuple[int, bytearray]]:
    """Yields the offset and the content of each record that starts with an envelope."""
    for start in range(0, len(disk), _BLOCK_BYTES):
        if disk[start:start + 4] in MAGICS_IN_RECORDS:
            record_bytes = _TRAILER.unpack_from(disk, start + _BLOCK_DATA_BYTES)[3]
            record = bytearray()
            while len(record) < record_bytes:
                block = start + len(record) // _BLOCK_DATA_BYTES * _BLOCK_BYTES
                record += disk[block:block + _BLOCK_DATA_BYTES]
            yield start, record[:record_bytes]


def _replace_record(disk: bytearray, start: int, record: bytearray) -> None:
    checksum = 0
    for index, offset in enumerate(range(0, len(record), _BLOCK_DATA_BYTES)):
        block = start + index * _BLOCK_BYTES
        data = record[offset:offset + _BLOCK_DATA_BYTES]
        previous_checksum, checksum = checksum, compute_crc32c(data, checksum)
        fields = _TRAILER.unpack_from(disk, block + _BLOCK_DATA_BYTES)[:-2]
        trailer = _TRAILER.pack(*fields, previous_checksum, checksum)
        disk[block:block + len(data)] = data
        disk[block + _BLOCK_DATA_BYTES:block + _BLOCK_BYTES] = (
            trailer + struct.pack("<I", compute_crc32c(trailer))
        )


def set_disk_version(disk: bytearray, magic: bytes, version: int) -> int:
    """Like set_envelope_version, and updates the blocks or journal batches around the envelopes."""
    if magic in MAGICS_IN_RECORDS:
        envelope_count = 0
        for start, record in _find_records(disk):
            if record.startswith(magic):
                envelope_count += set_envelope_version(record, magic, version)
                _replace_record(disk, start, record)
        return envelope_count
    batch_offsets = list(_find_envelopes(disk, b"FJNL"))
    envelope_count = set_envelope_version(disk, magic, version)
    for offset in batch_offsets:
        _update_checksum(disk, offset)
    return envelope_count
