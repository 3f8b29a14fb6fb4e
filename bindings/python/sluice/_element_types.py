"""The types of elements, of which NumPy lacks one."""

from __future__ import annotations

from functools import lru_cache
from typing import Any

import numpy as np

BFLOAT16_BITS = np.dtype([("bfloat16", np.uint16)])
"""How memory that holds bfloat16 is shown to the extension. No caller is given such an array."""


def as_dtype(given: Any) -> np.dtype[Any]:
    """Takes a name, or a type of NumPy, ml_dtypes or PyTorch."""
    if type(given).__module__ == "torch":
        given = str(given).removeprefix("torch.")
    return BFLOAT16_BITS if isinstance(given, str) and given == "bfloat16" else np.dtype(given)


@lru_cache  # NumPy takes microseconds, and a step may have thousands of arrays.
def name_of(dtype: np.dtype[Any]) -> str:
    return "bfloat16" if dtype == BFLOAT16_BITS else str(dtype)
