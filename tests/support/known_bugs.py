"""Expected failures of the bugs that the README and docs/known-issues.md list."""

import pytest


class PromiseViolation(AssertionError):
    """The product broke the promise that a test is about. Other exceptions are setup failures."""


def check_promise(is_kept: object, message: str) -> None:
    if not is_kept:
        raise PromiseViolation(message)


def mark_known_bug(
    bug_id: str, is_deterministic: bool, is_present: bool = True
) -> pytest.MarkDecorator:
    """Expects a PromiseViolation if `is_present`. A deterministic test then fails if it passes."""
    return pytest.mark.xfail(
        is_present, reason=f"known issue {bug_id}", raises=PromiseViolation, strict=is_deterministic
    )
