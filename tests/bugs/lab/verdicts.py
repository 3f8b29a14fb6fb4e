"""Tells a broken promise, which an open bug explains, from a set-up that went wrong."""

import pytest


class BrokenPromiseError(AssertionError):
    pass


def expect(holds: object, otherwise: object) -> None:
    """The promise that a test is about. Its set-up uses `assert`."""
    if not holds:
        raise BrokenPromiseError(otherwise)


def open_bug(*names: str, race: bool = False) -> pytest.MarkDecorator:
    """Marks a test whose `expect` fails. If even its set-up needs luck, give `race`."""
    tolerated = Exception if race else BrokenPromiseError
    return pytest.mark.xfail(reason=" = ".join(names), raises=tolerated, strict=False)
