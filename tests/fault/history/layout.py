"""Maps the sectors of a history to a volume, which may be far larger than the history."""

from dataclasses import dataclass, replace

from fault.history.sectors import SECTOR_BYTES
from fault.history.session import Request


@dataclass(frozen=True)
class Layout:
    """Window i of the history is at `first_offset + i * stride_bytes`. The rest stays zeros."""

    window_count: int
    window_bytes: int
    stride_bytes: int
    first_offset: int = 0

    @property
    def sector_count(self) -> int:
        return self.window_count * self.window_bytes // SECTOR_BYTES

    def get_offset(self, sector: int) -> int:
        index, offset = divmod(sector * SECTOR_BYTES, self.window_bytes)
        return self.first_offset + index * self.stride_bytes + offset

    def get_volume_bytes(self, window_count: int) -> int:
        """Returns the size of the smallest volume that contains `window_count` windows."""
        return self.first_offset + (window_count - 1) * self.stride_bytes + self.window_bytes

    def count_sectors_within(self, volume_bytes: int) -> int:
        count = (volume_bytes - self.get_volume_bytes(1)) // self.stride_bytes + 1
        return min(count, self.window_count) * self.window_bytes // SECTOR_BYTES

    def clip_request(self, request: Request) -> Request:
        """Ends a read or write at the end of its window. Trims and zeroes span the gaps."""
        if request.kind not in ("read", "write"):
            return request
        window_sectors = self.window_bytes // SECTOR_BYTES
        remaining_count = window_sectors - request.first_sector % window_sectors
        return replace(request, sector_count=min(request.sector_count, remaining_count))


def make_dense_layout(volume_bytes: int) -> Layout:
    return Layout(1, volume_bytes, volume_bytes)
