"""CRC32C, implemented independently of the product."""


def _compute_table_entry(checksum: int) -> int:
    for _ in range(8):
        checksum = (checksum >> 1) ^ (0x82F63B78 * (checksum & 1))
    return checksum


_TABLE = [_compute_table_entry(index) for index in range(256)]


def compute_crc32c(data: bytes, preceding_checksum: int = 0) -> int:
    checksum = preceding_checksum ^ 0xFFFFFFFF
    for byte in data:
        checksum = (checksum >> 8) ^ _TABLE[(checksum ^ byte) & 0xFF]
    return checksum ^ 0xFFFFFFFF
