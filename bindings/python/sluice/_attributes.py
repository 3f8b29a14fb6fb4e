"""Attributes, between Python's values and the form in which the cluster holds them."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from types import MappingProxyType
from typing import Any, NamedTuple

import numpy as np

from .errors import InvalidArgumentError


class Encoded(NamedTuple):
    """Unlike arrays and NaNs, two of these compare as the cluster compares them."""

    name: str
    is_list: bool
    dtype: str | None  # None for texts.
    values: bytes | tuple[str, ...]


def encode_all(attrs: Mapping[str, object] | None) -> tuple[Encoded, ...]:
    if attrs is not None and not isinstance(attrs, Mapping):
        raise TypeError(f"attrs must be a dict, not {type(attrs).__name__}")
    return tuple(_encode(name, value) for name, value in (attrs or {}).items())


def decode_all(attributes: tuple[Encoded, ...]) -> Mapping[str, Any]:
    return MappingProxyType({each.name: decode(*each[1:]) for each in attributes})


def decode(is_list: bool, dtype: str | None, values: bytes | Sequence[str]) -> Any:
    """A str, a NumPy scalar, a list of str, or a read-only array."""
    items: Any = np.frombuffer(values, dtype) if isinstance(values, bytes) else list(values)
    return items if is_list else items[0]


def _encode(name: str, value: object) -> Encoded:
    if isinstance(value, str):
        return Encoded(name, False, None, (_text(value),))
    if isinstance(value, np.ndarray) and value.dtype.kind in "UO":
        return _encode(name, value.tolist())
    if isinstance(value, list | tuple) and all(isinstance(item, str) for item in value):
        return Encoded(name, True, None, tuple(_text(item) for item in value))
    if isinstance(value, list | tuple) and any(np.ndim(item) > 0 for item in value):
        raise _unfit(name, value)
    numbers = np.asarray(value)
    if (
        numbers.ndim > 1
        or numbers.dtype.kind not in "iufc"
        or np.any(getattr(value, "mask", False))
    ):
        raise _unfit(name, value)
    if isinstance(value, list | tuple) and any(
        _is_integer(item) and int(item) != held
        for item, held in zip(value, numbers.tolist(), strict=True)
    ):
        raise InvalidArgumentError(f"attribute {name!r}: no one type holds all of {value!r:.80}")
    is_float16 = numbers.dtype.char == "e"  # Only arrays may hold that.
    native = numbers.astype(np.float32 if is_float16 else numbers.dtype.newbyteorder("="))
    return Encoded(name, numbers.ndim == 1, native.dtype.name, native.tobytes())


def _text(value: str) -> str:
    """The text that it equals. A subclass, such as an enumeration, may print as another."""
    return str.__str__(value)


def _is_integer(item: Any) -> bool:
    return isinstance(item, int) or np.asarray(item).dtype.kind in "iu"


def _unfit(name: str, value: object) -> InvalidArgumentError:
    return InvalidArgumentError(
        f"attribute {name!r} must be a number, a str or a flat list of either, not {value!r:.80}"
    )
