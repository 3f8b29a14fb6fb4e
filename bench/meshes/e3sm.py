"""Cases from the decomposition maps of E3SM's atmosphere (F), ocean (G) and land (I) on 16 ranks.

The maps are datasets/map_?_case_16p.nc of https://github.com/Parallel-NetCDF/E3SM-IO, whose
docs/variables.md says how many variables use each. A map gives each rank's flat offsets, from 1.
"""

import io
import math
from pathlib import Path
from typing import Any

import numpy as np
from cases import Case, Field, Indices
from numpy.typing import NDArray

# For each map: its variables, and their bytes an element.
VARIABLES = {
    "f": [(1, 8), (323, 4), (63, 4)],
    "g": [(6, 8), (2, 8), (25, 8), (2, 8), (2, 8), (4, 8)],
    "i": [(465, 4), (75, 4), (4, 4), (1, 4), (1, 4)],
}
_TYPES = {2: "S1", 4: ">i4", 6: ">f8", 10: ">i8"}


def read_cdf5(path: Path) -> dict[str, NDArray[Any]]:
    """The global attributes and the variables of a NetCDF file in the 64-bit data format."""
    contents = path.read_bytes()
    file = io.BytesIO(contents)
    if file.read(4) != b"CDF\x05":
        raise ValueError(f"{path} is not in NetCDF's CDF-5 format")

    def number(size: int = 8) -> int:
        return int.from_bytes(file.read(size), "big")

    def padded(size: int) -> bytes:
        return file.read(-(-size // 4) * 4)[:size]

    def items() -> range:
        number(4)  # What kind they are.
        return range(number())

    def attribute() -> tuple[str, NDArray[Any]]:
        name, dtype = padded(number()).decode(), np.dtype(_TYPES[number(4)])
        return name, np.frombuffer(padded(number() * dtype.itemsize), dtype)

    number()  # Of records.
    extents = [(padded(number()), number())[1] for _ in items()]
    found = dict(attribute() for _ in items())
    for _ in items():
        name = padded(number()).decode()
        count = math.prod(extents[number()] for _ in range(number()))
        for _ in items():
            attribute()
        dtype, _, offset = _TYPES[number(4)], number(), number()
        found[name] = np.frombuffer(contents, dtype, count, offset)
    return found


def _points(offsets: Indices, points: int, levels: int, *, levels_last: bool) -> Indices:
    """A map repeats a rank's points for each level. This checks that, and gives the points."""
    of_each = offsets // levels if levels_last else offsets % points
    _, firsts, counts = np.unique(of_each, return_index=True, return_counts=True)
    if (counts != levels).any():
        raise ValueError("a map is not one list of points for all levels")
    return np.asarray(of_each[np.sort(firsts)], np.int64)


def case(folder: Path, letter: str, steps: int, *, flat: bool) -> Case:
    """With `flat`, each map is a list as it is. Otherwise a list has only the horizontal points."""
    maps = read_cdf5(folder / f"map_{letter}_case_16p.nc")
    fields = []
    for number, (copies, element_bytes) in enumerate(VARIABLES[letter], 1):
        dims = maps[f"D{number}.dims"].tolist()
        first, second, third = [1, 1, *dims][-3:]
        shape = (first, second, third)
        levels_last = letter == "g" and len(dims) == 2
        axis, axes = (1, 2) if letter == "i" else (1 if levels_last else 2, 1)
        points = math.prod(shape[axis : axis + axes])
        offsets = maps[f"D{number}.raw_offsets"].astype(np.int64) - 1
        owned = np.split(offsets, np.cumsum(maps[f"D{number}.raw_nreqs"])[:-1])
        if flat:
            axis, axes = 3 - len(dims), len(dims)
        else:
            levels = math.prod(shape) // points
            owned = [_points(own, points, levels, levels_last=levels_last) for own in owned]
        fields.append(Field(shape, axis, owned, element_bytes, copies, axes=axes))
    return Case(fields, steps, readers=4)
