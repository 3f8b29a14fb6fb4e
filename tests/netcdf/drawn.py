"""Seeded random programs, written against netCDF's C interface.

drawn.py LIBRARY FIRST END writes SEED.nc for each seed, and prints what each call answered. A
program stops at its first error that the real library would not give.
"""

import ctypes
import json
import math
import random
import sys
from dataclasses import dataclass
from typing import Any

import numpy as np

ctypes.CDLL(sys.argv[1], ctypes.RTLD_GLOBAL)
LIBRARY = ctypes.CDLL(None)  # As the linker would find each function.

REFUSED = -68
CLASSIC_MODEL, DATA_64, OFFSET_64, NETCDF4 = 0x100, 0x20, 0x200, 0x1000
# netCDF's number for each type, and its name in a function's.
TYPES = {
    "i1": (1, "schar"), "S1": (2, "text"), "i2": (3, "short"), "i4": (4, "int"),
    "f4": (5, "float"), "f8": (6, "double"), "u1": (7, "uchar"), "u2": (8, "ushort"),
    "u4": (9, "uint"), "i8": (10, "longlong"), "u8": (11, "ulonglong"),
}  # fmt: skip
Slab = tuple[list[int], list[int], list[int]]  # The start, count and stride of each axis.


class RefusedError(Exception):
    pass


@dataclass
class Variable:
    number: int
    dtype: str
    has_records: bool
    shape: list[int]


def pointer(values: Any, dtype: str = "i8") -> Any:
    return np.array(values, dtype).ctypes


class Program:
    def __init__(self, seed: int) -> None:
        self.draw = random.Random(seed)
        self.path = f"{seed}.nc".encode()
        self.log: list[object] = []
        self.mode = self.draw.choice([0, OFFSET_64, DATA_64, NETCDF4, NETCDF4 | CLASSIC_MODEL])
        self.types = list(TYPES)[: None if self.mode in (DATA_64, NETCDF4) else 6]
        # The others do only what the layer promises to carry.
        self.is_wild = self.draw.random() < 0.4
        self.file = ctypes.c_int()
        self.lengths = [self.draw.randint(1, 7) for _ in range(self.draw.randint(1, 4))]
        self.is_series = self.draw.random() < 0.85
        self.variables: list[Variable] = []
        self.records = 0

    def chance(self, odds: float, *, wild: bool = False) -> bool:
        return self.draw.random() < odds and (self.is_wild or not wild)

    def call(self, name: str, *arguments: object) -> int:
        status: int = getattr(LIBRARY, f"nc_{name}")(*arguments)
        if status == REFUSED:
            raise RefusedError
        self.log.append([name, status])
        return status

    def values(self, dtype: str, count: int) -> Any:
        if dtype == "S1":
            return np.array(self.draw.choices("abc xyz", k=count), dtype)
        scale = 1 / 7 if dtype[0] == "f" else 1
        return np.array([self.draw.randrange(120) * scale for _ in range(count)]).astype(dtype)

    def memory_for(self, dtype: str) -> str:
        others = [each for each in TYPES if each != "S1"]
        return dtype if dtype == "S1" or self.chance(0.6) else self.draw.choice(others)

    def attribute(self, owner: int, name: str, dtype: str, count: int) -> None:
        values = self.values(dtype, count).ctypes
        size = ctypes.c_size_t(count)
        self.call("put_att", self.file, owner, name.encode(), TYPES[dtype][0], size, values)

    def describe(self, owner: int) -> None:
        for name in self.draw.sample(["units", "title", "a b", "é"], self.draw.randint(0, 3)):
            self.attribute(owner, name, self.draw.choice(self.types), self.draw.randint(1, 5))

    def define_variable(self) -> Variable:
        dtype = self.draw.choice(self.types)
        axes = self.draw.choices(range(len(self.lengths)), k=self.draw.randint(0, 3))
        has_records = self.is_series and (not self.variables or self.chance(0.7))
        dims = [len(self.lengths)] * has_records + axes
        number = len(self.variables)
        name = f"v{number}".encode()
        self.call("def_var", self.file, name, TYPES[dtype][0], len(dims), pointer(dims, "i4"), None)
        if self.chance(0.4):
            self.attribute(number, "_FillValue", dtype, 1)
        self.describe(number)
        self.variables.append(Variable(number, dtype, has_records, [self.lengths[a] for a in axes]))
        return self.variables[-1]

    def some_slab(self, shape: list[int]) -> Slab:
        starts = [self.draw.randrange(length) for length in shape]
        strides = [self.draw.choice([1, 1, 2, 3]) for _ in shape]
        counts = [
            self.draw.randint(1, (length - 1 - start) // stride + 1)
            for length, start, stride in zip(shape, starts, strides, strict=True)
        ]
        return starts, counts, strides

    def cover(self, shape: list[int]) -> list[Slab]:
        """Disjoint slabs that have every element."""
        slabs = [([0] * len(shape), shape, [1] * len(shape))]
        for axis, length in enumerate(shape):
            if length == 1 or self.chance(0.5):
                continue
            cut = self.draw.randrange(1, length)
            parts = [(0, cut, 1), (cut, length - cut, 1)]
            if self.chance(0.3):
                parts = [(0, (length + 1) // 2, 2), (1, length // 2, 2)]
            slabs = [
                tuple(
                    [*old[:axis], new, *old[axis + 1 :]]
                    for old, new in zip(slab, part, strict=True)
                )  # type: ignore[misc]
                for slab in slabs
                for part in parts
            ]
        return slabs

    def move(self, verb: str, variable: Variable, slab: Slab, records: range) -> None:
        starts, counts, strides = slab
        if variable.has_records:
            starts, counts = [records.start, *starts], [len(records), *counts]
            strides = [records.step, *strides]
        memory = self.memory_for(variable.dtype)
        values = self.values(memory, math.prod(counts))
        form, places = "vars", [pointer(starts), pointer(counts), pointer(strides)]
        if set(strides) <= {1} and self.chance(0.7):
            form, places = "vara", places[:2]
        elif counts and self.chance(0.2):
            transposed = [math.prod(counts[:axis]) for axis in range(len(counts))]
            form, places = "varm", [*places, pointer(transposed)]
        name = f"{verb}_{form}_{TYPES[memory][1]}"
        if (
            self.call(name, self.file, variable.number, *places, values.ctypes) == 0
            and verb == "get"
        ):
            self.log.append(values.tobytes().hex())
        if verb == "put" and variable.has_records:
            self.records = max(self.records, records[-1] + 1)

    def write(self, variables: list[Variable], records: range) -> None:
        writes = [(each, slab) for each in variables for slab in self.cover(each.shape)]
        self.draw.shuffle(writes)
        if writes and self.chance(0.5):  # These are overwritten, before the record is complete.
            early = [each for each in variables if each is not writes[-1][0]]
            writes[:0] = [(each, self.some_slab(each.shape)) for each in early]
        for place, (variable, slab) in enumerate(writes):
            if self.chance(0.03, wild=True):
                continue
            self.move("put", variable, slab, records)
            if place + 1 < len(writes) and self.chance(0.1):
                self.move("get", variable, slab, records)
            if self.chance(0.03):
                self.call("sync", self.file)

    def blunder(self) -> None:
        """Calls that both must refuse alike."""
        variable = self.draw.choice(self.variables)
        values = self.values("f8", 1000).ctypes
        axes = len(variable.shape) + variable.has_records
        ones, zeros = pointer([1] * axes), pointer([0] * axes)
        self.call("put_vara", self.file, 99, zeros, ones, values)
        wrong = "double" if variable.dtype == "S1" else "text"
        self.call(f"put_vara_{wrong}", self.file, variable.number, zeros, ones, values)
        if variable.shape:
            past = pointer([0] * (axes - 1) + [8])
            self.call("put_vara", self.file, variable.number, past, ones, values)

    def go_wild(self) -> None:
        variable = self.draw.choice(self.variables)
        record = self.draw.randrange(self.records + 2)
        if self.chance(0.5):
            verb = "get" if record < self.records and self.chance(0.5) else "put"
            self.move(verb, variable, self.some_slab(variable.shape), range(record, record + 1))
            return
        self.call("redef", self.file)
        if self.chance(0.5):
            self.define_variable()
        else:
            self.describe(self.draw.choice([-1, variable.number]))
        self.call("enddef", self.file)

    def run(self) -> None:
        self.call("create", self.path, self.mode, ctypes.byref(self.file))
        for number, length in enumerate(self.lengths + [0] * self.is_series):
            self.call("def_dim", self.file, f"d{number}".encode(), ctypes.c_size_t(length), None)
        for _ in range(self.draw.randint(1, 6)):
            self.define_variable()
        self.describe(-1)
        self.call("enddef", self.file)
        self.write([each for each in self.variables if not each.has_records], range(1))
        for _ in range(self.draw.randint(1, 5) * self.is_series):
            records = range(self.records, self.records + self.draw.choice([1, 1, 1, 3]))
            self.write([each for each in self.variables if each.has_records], records)
            if self.chance(0.3):
                self.call("sync", self.file)
            if self.chance(0.2):
                self.call("close", self.file)
                self.call("open", self.path, 1, ctypes.byref(self.file))
            if self.chance(0.2):
                self.blunder()
            if self.chance(0.4, wild=True):
                self.go_wild()
            count = ctypes.c_size_t()
            self.call("inq_dimlen", self.file, len(self.lengths), ctypes.byref(count))
            self.log.append(count.value)
        self.call("close", self.file)


def main() -> None:
    for seed in range(int(sys.argv[2]), int(sys.argv[3])):
        program = Program(seed)
        was_refused = False
        try:
            program.run()
        except RefusedError:
            was_refused = True
            LIBRARY.nc_abort(program.file)
        print(json.dumps([seed, program.is_wild, was_refused, program.log]))


if __name__ == "__main__":
    main()
