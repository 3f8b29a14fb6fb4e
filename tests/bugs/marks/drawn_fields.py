"""Fields of every type, with marks, scaling and holes, and what each of their elements means.

The meaning is drawn first, and the bytes follow from it. So nothing here reads an attribute.
"""

from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

import sluice

LENGTH, SHORT = 8, 5
INTEGERS = [f"{kind}{bits}" for kind in ("int", "uint") for bits in (8, 16, 32, 64)]
REALS = ["float16", "bfloat16", "float32", "float64"]
TYPES = [*INTEGERS, *REALS, "float32", "complex64", "complex128", "bool"]


@dataclass
class Row:
    """One step of a field."""

    put: NDArray[Any]  # From the start. The rest are holes.
    shown: NDArray[Any]  # By xarray, with NaN for what is missing.
    counted: NDArray[Any]  # By a mean, with NaN also outside the valid range.


@dataclass
class Field:
    array: sluice.Array
    rows: list[Row | None]  # None for a step that lacks it.


@dataclass
class _Recipe:
    element_type: str
    meant: np.dtype[Any]  # The type in which the model thinks of its numbers.
    numbers: list[Any]  # Data, which every type and rounding here keeps exactly.
    spare: list[Any]  # Numbers that can serve as marks.
    marks: list[Any] = field(default_factory=list)
    valid: tuple[float, float] = (-np.inf, np.inf)
    scale: float = 1
    offset: float = 0
    attrs: dict[str, Any] = field(default_factory=dict)
    options: dict[str, Any] = field(default_factory=dict)


class Dice:
    def __init__(self, seed: int) -> None:
        self._random = np.random.default_rng(seed)

    def field(self, name: str, steps: int) -> Field:
        recipe = self._type()
        self._add_marks(recipe)
        if recipe.meant.kind in "iuf":
            self._add_decoding(recipe)
        array = sluice.Array(
            name, recipe.element_type, LENGTH, dims="x", attrs=recipe.attrs, **recipe.options
        )
        lengths = self._pick(
            [[LENGTH], [LENGTH] * 3 + [SHORT], [LENGTH] * 3 + [0], [LENGTH, SHORT, 0]]
        )
        counts = [self._pick(lengths) for _ in range(steps - 1)] + [LENGTH]
        return Field(array, [self._row(recipe, count) if count else None for count in counts])

    def fixed_field(self, name: str, steps: int) -> Field:
        recipe = self._type()
        self._add_marks(recipe)
        if recipe.meant.kind in "iuf":
            self._add_decoding(recipe)
        options: dict[str, Any] = {**recipe.options, "attrs": recipe.attrs, "fixed": True}
        array = sluice.Array(name, recipe.element_type, LENGTH, dims="x", **options)
        return Field(array, [self._row(recipe, self._pick([LENGTH, SHORT]))] * steps)

    def _pick(self, choices: list[Any]) -> Any:
        return choices[self._random.integers(len(choices))]

    def _chance(self, share: float) -> bool:
        return bool(self._random.random() < share)

    def _type(self) -> _Recipe:
        name = self._pick(TYPES)
        if name == "bool":
            return _Recipe(name, np.dtype(name), [False, True], [])
        if name.startswith("complex"):
            return _Recipe(name, np.dtype(name), [0, 1j, -99 + 1j, 2.5], [-99, 1e20, 77])
        if name in INTEGERS:
            return self._integers(name)
        converts = name == "bfloat16" or self._chance(0.4)
        meant = np.dtype("float64" if converts else name)
        spare = [-99, 96, 9e3, -3e4] + ([1e20] if meant != "float16" else [])
        spare += [-1e300] if meant == "float64" else []
        recipe = _Recipe(name, meant, [0.0, -0.0, 1, 2.5, -6, 40, 1 / 64], spare, [np.nan])
        recipe.options = {"convertible": converts, "keep_bits": self._pick([None, None, 4])}
        return recipe

    def _integers(self, name: str) -> _Recipe:
        meant, attrs = np.dtype(name), {}
        if self._chance(0.4):
            is_unsigned = self._chance(0.5)
            meant = np.dtype(f"{'u' if is_unsigned else 'i'}{meant.itemsize}")
            attrs["_Unsigned"] = str(is_unsigned).lower()
        least, most = int(np.iinfo(meant).min), int(np.iinfo(meant).max)
        if meant.itemsize == 8:  # xarray compares those as float64.
            far, spare = [2**40, -(2**40) if least else 9], [least or most, 99, 77, 2**50]
        else:
            far, spare = [most - 30, least + 30], [most, 99, 77, -1 if least else most - 1]
        return _Recipe(name, meant, [0, 1, 7, 40, *far], spare, attrs=attrs)

    def _add_marks(self, recipe: _Recipe) -> None:
        def new_mark(most: float = np.inf) -> Any:
            recipe.marks.append(self._pick([each for each in recipe.spare if abs(each) < most]))
            return recipe.marks[-1]

        is_float = recipe.meant.kind in "fc"
        fill = self._pick([None, None, 0, *([-0.0, np.nan] if is_float else [])])
        if not recipe.spare:
            recipe.options["fill"] = self._pick([None, False, True])
            return
        if self._chance(0.3):
            fill = new_mark(6e4 if recipe.element_type.endswith("float16") else 1e30)
            fill = fill if is_float else self._as_put(recipe, [fill])[0]
        recipe.options["fill"] = fill
        if self._chance(0.4):
            recipe.attrs["_FillValue"] = self._spelt(recipe, [new_mark()])[0]
        if self._chance(0.4):
            marks = self._spelt(recipe, [new_mark() for _ in range(self._pick([1, 1, 3]))])
            recipe.attrs["missing_value"] = marks if len(marks) > 1 else marks[0]

    def _add_decoding(self, recipe: _Recipe) -> None:
        if self._chance(0.3):
            recipe.scale = recipe.attrs["scale_factor"] = self._pick([0.5, -2.0])
        if self._chance(0.2):
            recipe.offset = recipe.attrs["add_offset"] = 256.0
        is_clear = recipe.meant.kind != "f" or (recipe.scale, recipe.offset) == (1, 0)
        if is_clear and self._chance(0.25):
            least, most = self._as_put(recipe, [1, 40])
            named, recipe.valid = self._pick(
                [
                    ({"valid_range": np.array([least, most])}, (1, 40)),
                    ({"valid_min": least}, (1, np.inf)),
                    ({"valid_max": most}, (-np.inf, 40)),
                ]
            )
            recipe.attrs |= named

    def _spelt(self, recipe: _Recipe, marks: list[Any]) -> NDArray[Any]:
        """An attribute need not have its array's type."""
        spellings = [np.array(marks, recipe.meant), self._as_put(recipe, marks)]
        if recipe.meant.kind == "c":
            spellings = []
        if all(float(mark) == mark for mark in marks):
            spellings.append(np.array(marks, np.float64))
        return np.asarray(self._pick(spellings))

    @staticmethod
    def _as_put(recipe: _Recipe, numbers: list[Any]) -> NDArray[Any]:
        meant = np.array(numbers, recipe.meant)
        return meant.view(recipe.element_type) if recipe.meant.kind in "iu" else meant

    def _row(self, recipe: _Recipe, count: int) -> Row:
        is_data = [not recipe.marks or self._chance(0.85) for _ in range(count)]
        numbers = [self._pick(recipe.numbers if each else recipe.marks) for each in is_data]
        plain = np.full(LENGTH, np.nan, complex if recipe.meant.kind == "c" else float)
        plain[:count] = [n if each else np.nan for n, each in zip(numbers, is_data, strict=True)]
        shown = plain * recipe.scale + recipe.offset
        is_valid = (recipe.valid[0] <= plain.real) & (plain.real <= recipe.valid[1])
        return Row(self._as_put(recipe, numbers), shown, np.where(is_valid, shown, np.nan))
