"""Steps of one array of bytes, for tests that use the Python client."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

import sluice
from lab.verdicts import expect

KIB = 1 << 10
MIB = 1 << 20


def declaration(size: int, **options: Any) -> sluice.Declaration:
    """Of the array "a". By default for one consumer, in the group "g"."""
    options.setdefault("consumers", {"g": 1})
    return sluice.Declaration([sluice.Array("a", "uint8", (size,))], **options)


def filled(size: int, value: int = 1) -> dict[str, NDArray[np.uint8]]:
    """What a put of that array takes: eight of the value, then noise that has no 0."""
    some = np.random.default_rng(value).integers(1, 256, min(size, MIB), np.uint8)
    some[:8] = value % 251
    return {"a": np.resize(some, size)}


def noise(size: int, seed: int = 0) -> bytes:
    return np.random.default_rng(seed).bytes(size)


def error_of(call: Callable[[], object]) -> sluice.SluiceError | None:
    try:
        call()
    except sluice.SluiceError as error:
        print(repr(error), flush=True)
        return error
    return None


def refusal_of(call: Callable[[], object]) -> sluice.SluiceError | None:
    """What a healthy cluster says to a call with a short timeout. It is never `unavailable`."""
    error = error_of(call)
    expect(not isinstance(error, sluice.errors.UnavailableError), error)
    return error
