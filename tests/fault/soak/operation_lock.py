"""The lock that a volume's process holds during each operation."""

import math
import time
from multiprocessing.context import BaseContext


class OperationLock:
    """Shared between processes. Also tells the others for how long it has been held."""

    def __init__(self, context: BaseContext):
        self._lock = context.Lock()
        self._acquisition_time = context.RawValue("d", math.inf)

    def __enter__(self) -> None:
        self._lock.acquire()
        self._acquisition_time.value = time.monotonic()

    def __exit__(self, *exception: object) -> None:
        self._acquisition_time.value = math.inf
        self._lock.release()

    def get_held_seconds(self) -> float:
        return max(0.0, time.monotonic() - float(self._acquisition_time.value))
