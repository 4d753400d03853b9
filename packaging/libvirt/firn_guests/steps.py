"""Runs the service's periodic steps, so that no blocked QEMU delays another domain."""

import concurrent.futures
import contextlib
import sys
import time
import traceback
from typing import Callable, Iterator

from firn_guests.domain_xml import Domain
from firn_guests.programs import HookError

DOMAIN_STEP_WAIT_SECONDS = 2
DOMAIN_THREAD_COUNT_MAX = 1024
domain_executor = concurrent.futures.ThreadPoolExecutor(DOMAIN_THREAD_COUNT_MAX)
running_domain_steps: set[tuple[str, str]] = set()  # The function's name and the domain's UUID.


@contextlib.contextmanager
def log_exceptions() -> Iterator[None]:
    try:
        yield
    except HookError as error:
        print(error, file=sys.stderr)
    except Exception:  # Nothing would restart this thread.
        traceback.print_exc()


def run_domain_steps(step: Callable[[Domain], None], domains: list[Domain]) -> None:
    """Calls `step` concurrently, because the monitor of any QEMU can block without limit.

    A call that exceeds DOMAIN_STEP_WAIT_SECONDS continues, and is not repeated until it returns.
    """
    def run_step(domain: Domain) -> None:
        with log_exceptions():
            step(domain)
        running_domain_steps.remove((step.__name__, domain.uuid))

    futures = []
    for domain in domains:
        if (step.__name__, domain.uuid) not in running_domain_steps:
            running_domain_steps.add((step.__name__, domain.uuid))
            futures.append(domain_executor.submit(run_step, domain))
    concurrent.futures.wait(futures, DOMAIN_STEP_WAIT_SECONDS)


def repeat_step(step: Callable[[], None], interval_seconds: float) -> None:
    while True:
        time.sleep(interval_seconds)
        with log_exceptions():
            step()
