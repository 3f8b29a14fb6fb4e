"""What a step is made of."""

from __future__ import annotations

import itertools
import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from types import MappingProxyType
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from . import _native
from ._attributes import Encoded, decode_all, encode_all
from ._element_types import as_dtype, name_of
from ._lists import Start
from ._tensors import Tensor
from .errors import InvalidArgumentError

# A minute in which nothing moves. The odd millisecond tells it from a caller's own minute.
DEFAULT_TIMEOUT = 60.001
_EDITIONS = itertools.count(1)


class Piece(NamedTuple):
    """A box of an array, and the memory that holds it or is to receive it.

    The box has the shape of `data`, which may be any view, and begins at `start` or the origin.
    An `IndexList` in `start` gives the index of each place along that axis.
    """

    array: str
    data: ArrayLike | Tensor
    start: Start | None = None


Sources: TypeAlias = Mapping[str, ArrayLike | Tensor] | Sequence[Piece]
Targets: TypeAlias = Mapping[str, NDArray[Any] | Tensor] | Sequence[Piece]


def require_list(given: object, what: str, forms: str) -> None:
    """Any other iterable may yield only once, and a repeated call would succeed with nothing."""
    if not isinstance(given, Sequence | Mapping):
        kind = f"{type(given).__module__}.{type(given).__name__}".removeprefix("builtins.")
        raise TypeError(
            f"the {what} must be {forms}, not {kind}. If that yields {what}, write "
            f"`{what} = list({what})` before the call"
        )


def flatten(pieces: Sources, start: Start | None) -> Sequence[_native.Piece]:
    """Lists pieces in the one form that the extension takes."""
    if type(pieces) is list and start is None:  # Abstract classes are slow to ask.
        return pieces
    if type(pieces) is dict:
        return [(array, data, start) for array, data in pieces.items()]
    require_list(pieces, "pieces", 'a dict such as {"temp": array}, or a list of sluice.Piece')
    if isinstance(pieces, Mapping):
        return [(array, data, start) for array, data in pieces.items()]
    if start is not None:
        raise InvalidArgumentError("`start` goes with a dict of arrays; a Piece has its own")
    return pieces


def whole_bytes(size: float) -> object:
    """A share of an array's size is seldom whole. What is no size at all is refused later."""
    if isinstance(size, bool):
        raise TypeError(f"a buffer's size in bytes must be a number, not {size}")
    return math.floor(size) if isinstance(size, float) and math.isfinite(size) else size


@dataclass(frozen=True, init=False)
class Array:
    """One array of a step. Holes read as `fill`; without one, reading a hole is an error."""

    name: str
    dtype: np.dtype[Any]
    """What it is read as. That is its element type, but float32 for bfloat16, which NumPy lacks."""
    element_type: str
    shape: tuple[int, ...]
    dims: tuple[str, ...]
    units: str
    shared: bool
    """Any number of ranks may put it, each of them whole and with the same bytes."""
    fixed: bool
    """It has the same values in every step until a rewind, so each writer puts its part once."""
    convertible: bool
    """Puts and reads may use any type of real floats, whichever of those it holds."""
    keep_bits: int | None
    """Puts round to so many bits of mantissa. A value errs by at most 2**-(keep_bits + 1) of it."""
    _attributes: tuple[Encoded, ...] = field(repr=False)
    _fill: bytes = field(repr=False)  # As bytes, a NaN equals itself.

    def __init__(
        self,
        name: str,
        dtype: DTypeLike | object,
        shape: int | Iterable[int] = (),
        *,
        fill: complex | np.number[Any] | None = None,
        dims: str | Iterable[str] | None = None,
        units: str = "",
        attrs: Mapping[str, object] | None = None,
        shared: bool = False,
        keep_bits: int | None = None,
        convertible: bool = False,
        fixed: bool = False,
    ) -> None:
        if isinstance(keep_bits, bool) or keep_bits == 0:
            raise InvalidArgumentError(
                f"array '{name}': keep_bits is {keep_bits}; give 1 or more, or None to keep all"
            )
        held = as_dtype(dtype)
        element_type = name_of(held)
        vars(self).update(
            name=name,
            dtype=np.dtype(np.float32) if element_type == "bfloat16" else held,
            element_type=element_type,
            shape=tuple(shape) if isinstance(shape, Iterable) else (shape,),
            dims=(dims,) if isinstance(dims, str) else tuple(() if dims is None else dims),
            units=units,
            shared=bool(shared),
            fixed=bool(fixed),
            keep_bits=keep_bits,
            convertible=bool(convertible),
            _attributes=encode_all(attrs),
        )
        vars(self)["_fill"] = b"" if fill is None else self._encode(fill)
        if element_type == "text":  # So a text may be shorter than its axis.
            vars(self)["_fill"] = b"\0"

    @property
    def fill(self) -> np.number[Any] | None:
        """What holes read as. Those of text are empty."""
        if self.element_type == "text":
            return None
        widened = self._fill.rjust(self.dtype.itemsize, b"\0")  # A bfloat16 is a float32's top.
        return np.frombuffer(widened, self.dtype)[0] if self._fill else None

    @property
    def attrs(self) -> Mapping[str, Any]:
        """Numbers, texts and lists of either, by name."""
        return decode_all(self._attributes)

    def _encode(self, fill: Any) -> bytes:
        if not self._can_hold(fill):
            raise InvalidArgumentError(
                f"array '{self.name}': {self.element_type} cannot hold the fill value {fill}"
            )
        if self._would_move(fill):
            raise InvalidArgumentError(
                f"array '{self.name}': float32 cannot keep the digits of the fill value {fill}, so "
                f"a float64 of that value would count as data: "
                f"add attrs={{'_FillValue': {float(fill)}}}"
            )
        if self.element_type == "bfloat16":
            return np.float32(_native.nearest_bfloat16(fill)).tobytes()[2:]
        return np.array(int(fill) if self.dtype.kind in "iu" else fill, self.dtype).tobytes()

    def _would_move(self, fill: Any) -> bool:
        """Whether a put that narrows this number would not know it for a mark."""
        if not self.convertible or self.element_type != "float32" or not math.isfinite(fill):
            return False
        held = np.float32(fill)
        named = [np.ravel(self.attrs.get(name, [])) for name in ("_FillValue", "missing_value")]
        return float(fill) not in [
            float(held),
            float(str(held)),
            *named[0].tolist(),
            *named[1].tolist(),
        ]

    def _can_hold(self, fill: Any) -> bool:
        """Rounding is fine for floats, but not to infinity or to zero."""
        if np.iscomplexobj(fill) and self.dtype.kind != "c":
            return False
        if self.dtype.kind in "iu":
            limits = np.iinfo(self.dtype.name)
            # NumPy would compare its own numbers with the limits after rounding both.
            whole = int(fill) if -math.inf < fill < math.inf else None
            return whole is not None and limits.min <= whole <= limits.max and bool(fill == whole)
        if self.element_type == "text":
            return fill in ("", b"", "\0", b"\0")
        if self.dtype.kind == "b":
            return fill in (0, 1)
        if self.dtype.kind not in "fc":
            return True  # The declaration refuses the type.
        with np.errstate(all="ignore"):
            given, held = np.array(fill, np.clongdouble), np.array(fill, self.dtype)
        if self.element_type == "bfloat16":
            held = np.array(_native.nearest_bfloat16(fill))
        return bool(np.isinf(held) == np.isinf(given) and (held == 0) == (given == 0))


def decode_array(fill: bytes, *arguments: Any, **options: Any) -> Array:
    """Makes an Array of what the cluster holds, for the extension."""
    array = Array(*arguments, **options)
    vars(array)["_fill"] = fill
    return array


@dataclass(frozen=True, init=False)
class Declaration:
    """Everything that must be known of a step before its first put.

    Every rank may declare a step: equal declarations agree, and an unequal one is a conflict.
    Make it once and use it for every step that it fits.
    """

    arrays: tuple[Array, ...]
    consumers: Mapping[str, int] = field(hash=False)
    """The number of ranks in each group that must release the step, beside its subscribers."""
    participants: int
    fill_timeout: float
    """The step turns incomplete when it receives nothing for this many seconds."""
    expected_bytes: int | None
    """The most that will be put, where holes make that less than the arrays' size."""
    queue_limit: int
    """Puts wait while this many older steps are not yet freed. 0: no limit."""
    keep_newest: bool
    """Once released, the step stays for observers until a later one is declared."""
    open_steps: int
    """Memory for so many steps is kept for the stream, whatever others do. 0: it is estimated."""
    puts_per_rank: int
    """The most puts that one participant makes to the step. 0: it is estimated."""
    _attributes: tuple[Encoded, ...] = field(repr=False)
    _groups: tuple[str, ...] = field(repr=False)  # The cluster minds their order. A dict does not.
    _compiled: _native.Declaration = field(repr=False, compare=False)
    _edition: int = field(
        repr=False, compare=False
    )  # No other has it, so a writer need not compare.

    def __init__(
        self,
        arrays: Iterable[Array],
        *,
        consumers: Mapping[str, int] = MappingProxyType({}),
        participants: int = 1,
        fill_timeout: float = 30.0,
        expected_bytes: int | None = None,
        queue_limit: int = 0,
        attrs: Mapping[str, object] | None = None,
        keep_newest: bool = False,
        open_steps: int = 0,
        puts_per_rank: int = 0,
    ) -> None:
        if not isinstance(consumers, Mapping):
            raise TypeError('consumers must be a dict of group sizes, such as {"analysis": 4}')
        vars(self).update(
            arrays=tuple(arrays),
            consumers=MappingProxyType(dict(consumers)),
            participants=participants,
            fill_timeout=fill_timeout,
            expected_bytes=expected_bytes,
            queue_limit=queue_limit,
            keep_newest=bool(keep_newest),
            open_steps=open_steps,
            puts_per_rank=puts_per_rank,
            _attributes=encode_all(attrs),
            _groups=tuple(consumers),
            _edition=next(_EDITIONS),
        )
        vars(self)["_compiled"] = _native.Declaration(self)

    @property
    def attrs(self) -> Mapping[str, Any]:
        """Numbers, texts and lists of either, by name."""
        return decode_all(self._attributes)

    def __reduce__(self) -> tuple[Callable[[], Declaration], tuple[()]]:
        """Lets one rank make it and send it to the others."""
        arguments = vars(self) | {"consumers": dict(self.consumers), "attrs": dict(self.attrs)}
        del arguments["_attributes"], arguments["_groups"]
        del arguments["_compiled"], arguments["_edition"]
        return partial(Declaration, **arguments), ()


def compiled(declaration: Declaration) -> _native.Declaration:
    """The declaration as the C++ client takes it."""
    if not isinstance(declaration, Declaration):
        raise TypeError(f"expected a sluice.Declaration, not {type(declaration).__name__}")
    return declaration._compiled


def marks_in_reads(array: Array, attribute: str | None) -> NDArray[Any]:
    """What a read gives for the marks that an attribute names, or else for the fill value."""
    marks = _native.marks_as_read(compiled(Declaration([array])), attribute)
    return np.frombuffer(marks, array.dtype)
