"""The types of elements, of which NumPy lacks one."""

from __future__ import annotations

from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

BFLOAT16_BITS = np.dtype([("bfloat16", np.uint16)])
"""How memory that holds bfloat16 is shown to the extension. No caller is given such an array."""
LETTER = np.dtype("S1")
_NAMED: dict[str, np.dtype[Any]] = {"bfloat16": BFLOAT16_BITS, "text": LETTER}


def as_dtype(given: Any) -> np.dtype[Any]:
    """Takes a name, or a type of NumPy, ml_dtypes or PyTorch."""
    if type(given).__module__ == "torch":
        given = str(given).removeprefix("torch.")
    return _NAMED[given] if isinstance(given, str) and given in _NAMED else np.dtype(given)


@lru_cache  # NumPy takes microseconds, and a step may have thousands of arrays.
def name_of(dtype: np.dtype[Any]) -> str:
    return next((name for name, named in _NAMED.items() if dtype == named), str(dtype))


def as_letters(texts: Any) -> NDArray[np.bytes_]:
    """Their bytes in UTF-8, along one more axis, which is as long as the longest."""
    held = np.asarray(texts)
    if held.dtype.kind == "U":
        held = np.char.encode(held, "utf-8", "surrogateescape")
    return held.ravel().view(LETTER).reshape(*held.shape, held.itemsize)
