"""Digests of volume content that do not depend on how zeros are stored."""

import hashlib

import nbd

from support.units import GIB, MIB

SECTOR_BYTES = 512


def compute_digest(size_bytes: int, sectors: dict[int, bytes]) -> str:
    digest = hashlib.sha256(size_bytes.to_bytes(8, "little"))
    for index, data in sorted(sectors.items()):
        if any(data):
            digest.update(index.to_bytes(8, "little") + data)
    return digest.hexdigest()


def _list_data_ranges(handle: nbd.NBD) -> list[range]:
    ranges = []
    offset = 0

    def add_ranges(_context: str, _offset: int, entries: list[int], _error: object) -> None:
        nonlocal offset
        for size, flags in zip(entries[::2], entries[1::2]):
            if not flags & nbd.STATE_ZERO:
                ranges.append(range(offset, offset + size))
            offset += size

    while offset < handle.get_size():
        handle.block_status(min(handle.get_size() - offset, GIB), offset, add_ranges)
    return ranges


def read_digest(handle: nbd.NBD) -> str:
    sectors = {}
    for data_range in _list_data_ranges(handle):
        for offset in data_range[::MIB]:
            data = bytes(handle.pread(min(MIB, data_range.stop - offset), offset))
            for start in range(0, len(data), SECTOR_BYTES):
                sectors[(offset + start) // SECTOR_BYTES] = data[start:start + SECTOR_BYTES]
    return compute_digest(handle.get_size(), sectors)
