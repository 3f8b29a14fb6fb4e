"""Tells a broken promise, which an open bug explains, from a set-up that went wrong."""

import pytest


class BrokenPromiseError(AssertionError):
    pass


def expect(holds: object, otherwise: object) -> None:
    """The promise that a test is about. Its set-up uses `assert`."""
    if not holds:
        raise BrokenPromiseError(otherwise)


def open_bug(*names: str, by_chance: bool = False) -> pytest.MarkDecorator:
    """Marks a test whose `expect` must fail, or with `by_chance` may."""
    reason = " = ".join(names)
    return pytest.mark.xfail(reason=reason, raises=BrokenPromiseError, strict=not by_chance)
