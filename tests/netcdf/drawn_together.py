"""Seeded random programs whose ranks share a file, through PnetCDF or parallel netCDF-4.

drawn_together.py pnetcdf|netcdf4 FIRST END [RECORD] writes SEED.nc for each seed. With RECORD, it
opens the file instead, and writes other values from that record on, as a restart does.
"""

import ctypes
import itertools
import math
import os
import random
import sys
from typing import Any

import numpy as np
from mpi4py import MPI

IS_PNETCDF = sys.argv[1] == "pnetcdf"
ctypes.CDLL("libpnetcdf.so" if IS_PNETCDF else "libnetcdf_mpi.so.19", ctypes.RTLD_GLOBAL)
LIBRARY = ctypes.CDLL(None)
RANK, RANKS = MPI.COMM_WORLD.rank, MPI.COMM_WORLD.size
# netCDF's number for each type, and its name in a function's.
TYPES = {"i2": (3, "short"), "i4": (4, "int"), "f4": (5, "float"), "f8": (6, "double")}
LENGTHS = [2, 7, 30, 45]
RECORDS = 3
ALL_REQUESTS, COLLECTIVE, FILL = -1, 1, 0
Box = tuple[list[int], list[int]]


def handle(thing: object) -> ctypes.c_void_p:
    return ctypes.c_void_p(MPI._handleof(thing))


def call(name: str, *arguments: object) -> None:
    status = getattr(LIBRARY, ("ncmpi_" if IS_PNETCDF else "nc_") + name)(*arguments)
    if status != 0:
        print(name, "gave", status, file=sys.stderr, flush=True)
        os._exit(3)


def offsets(values: list[int]) -> Any:
    return np.array(values, "i8").ctypes


class Program:
    """All ranks draw alike."""

    def __init__(self, seed: int) -> None:
        self.draw = random.Random(seed)
        self.path = f"{seed}.nc".encode()
        self.file = ctypes.c_int()
        self.buffers: list[object] = []  # PnetCDF may read them until the wait.
        # The type, whether it has records, and the other dimensions. The first is the time.
        self.variables: list[tuple[str, bool, list[int]]] = [("f8", True, [])]
        for _ in range(self.draw.randint(2, 6)):
            axes = sorted(self.draw.sample(range(len(LENGTHS)), self.draw.randint(0, 3)))
            self.variables.append((self.draw.choice(list(TYPES)), self.draw.random() < 0.7, axes))

    def begin(self, verb: str, mode: int) -> None:
        world, hints, file = handle(MPI.COMM_WORLD), handle(MPI.INFO_NULL), ctypes.byref(self.file)
        if IS_PNETCDF:
            call(verb, world, self.path, mode, hints, file)
        else:
            call(f"{verb}_par", self.path, mode, world, hints, file)

    def define(self) -> None:
        unused = ctypes.byref(ctypes.c_int())
        self.begin("create", self.draw.choice([0x20, 0x200]) if IS_PNETCDF else 0x1000)
        for number, length in enumerate([*LENGTHS, 0]):
            call("def_dim", self.file, f"d{number}".encode(), ctypes.c_int64(length), unused)
        for number, (dtype, has_records, axes) in enumerate(self.variables):
            dims = np.array([len(LENGTHS)] * has_records + axes, "i4")
            name = f"v{number}".encode() if number else b"time"
            call("def_var", self.file, name, TYPES[dtype][0], dims.size, dims.ctypes, unused)
            call("put_att_text", self.file, number, b"units", ctypes.c_int64(1), b"m")
        call("set_fill", self.file, FILL, None)
        call("enddef", self.file)

    def boxes(self, shape: list[int]) -> list[list[Box]]:
        """For each rank. They cover the variable, and overlap only as the layer allows."""
        whole = ([0] * len(shape), shape)
        style = (
            self.draw.choice(["all", "one", "blocks", "blocks", "scattered"]) if shape else "all"
        )
        owned: list[list[Box]] = [[whole] if style == "all" else [] for _ in range(RANKS)]
        if style == "all":
            return owned
        most = {"one": 0, "blocks": 2, "scattered": 6 if IS_PNETCDF else 3}[style]
        cuts = [sorted({0, n, *self.draw.choices(range(n), k=most)}) for n in shape]
        for ends in itertools.product(*(itertools.pairwise(each) for each in cuts)):
            box = ([first for first, _ in ends], [end - first for first, end in ends])
            self.draw.choice(owned).extend([box] * self.draw.choice([1, 1, 1, 1, 2]))
        for boxes in owned:
            self.draw.shuffle(boxes)
        return owned

    def write(self, number: int, record: int, leg: int, *, has_holes: bool = False) -> None:
        dtype, has_records, axes = self.variables[number]
        shape = [LENGTHS[axis] for axis in axes]
        memory = self.draw.choice([dtype, "f8"])
        field = np.arange(math.prod(shape)).reshape(shape) + 100 * record + 1000 * leg + number
        owned = self.boxes(shape)
        if has_holes:
            owned = [boxes[::2] for boxes in owned]
        parts = [
            np.array(field[tuple(slice(a, a + n) for a, n in zip(*box, strict=True))], memory)
            for box in owned[RANK]
        ]
        starts = [offsets([record] * has_records + start) for start, _ in owned[RANK]]
        counts = [offsets([1] * has_records + count) for _, count in owned[RANK]]
        suffix, target = TYPES[memory][1], (self.file, number)
        way = self.draw.choice(["collective", "posted", "listed", "derived", "mapped", "alone"])
        self.buffers.append(parts)
        if not IS_PNETCDF:
            call("var_par_access", *target, COLLECTIVE)
        if way == "collective" or not IS_PNETCDF or not shape:
            none = (offsets([0] * 4), offsets([0] * 4), np.zeros(1))
            own = list(zip(starts, counts, parts, strict=True))
            for turn in range(max(map(len, owned))):
                start, count, part = own[turn] if turn < len(own) else none
                call(f"put_vara_{suffix}{'_all' * IS_PNETCDF}", *target, start, count, part.ctypes)
            return
        if way == "listed" and parts:  # As PIO does.
            self.buffers.append(packed := np.concatenate([part.ravel() for part in parts]))
            lists = [offsets([each.data for each in which]) for which in (starts, counts)]
            call(f"iput_varn_{suffix}", *target, len(parts), *lists, packed.ctypes, None)
            return
        if way == "alone":
            call("begin_indep_data", self.file)
        for start, count, part in zip(starts, counts, parts, strict=True):
            if way == "alone":
                call(f"put_vara_{suffix}", *target, start, count, part.ctypes)
            elif way == "posted":
                call(f"iput_vara_{suffix}", *target, start, count, part.ctypes, None)
            elif way == "mapped":
                self.buffers.append(turned := np.asfortranarray(part))
                steps = offsets([0] * has_records + [n // part.itemsize for n in turned.strides])
                call(f"iput_varm_{suffix}", *target, start, count, None, steps, turned.ctypes, None)
            else:
                self.buffers.append(spaced := np.repeat(part, 2))
                element = {"i2": MPI.SHORT, "i4": MPI.INT, "f4": MPI.FLOAT, "f8": MPI.DOUBLE}[
                    memory
                ]
                vector = handle(element.Create_vector(part.size, 1, 2).Commit())
                one = ctypes.c_int64(1)
                call("iput_vara", *target, start, count, spaced.ctypes, one, vector, None)
        if way == "alone":
            call("end_indep_data", self.file)

    def wait(self) -> None:
        if IS_PNETCDF:
            call("wait_all", self.file, ALL_REQUESTS, None, None)

    def run(self, restarts_at: int | None) -> None:
        leg = int(restarts_at is not None)
        if restarts_at is None:
            self.define()
        else:
            self.begin("open", 1)
            length = ctypes.c_int64()
            call("inq_dimlen", self.file, len(LENGTHS), ctypes.byref(length))
            times = np.zeros(length.value)
            call(f"get_var_double{'_all' * IS_PNETCDF}", self.file, 0, times.ctypes)
            assert list(times) == [100 * record for record in range(RECORDS)]
        for number, (_, has_records, _) in enumerate(self.variables):
            if not has_records and restarts_at is None:
                self.write(number, 0, 0)
        for record in range(restarts_at or 0, RECORDS):
            has_holes = record == RECORDS - 1 and restarts_at is None and self.draw.random() < 0.3
            numbers = [n for n, (_, has_records, _) in enumerate(self.variables) if has_records]
            if IS_PNETCDF and has_holes:
                for number in numbers:
                    call("fill_var_rec", self.file, number, ctypes.c_int64(record))
            # Nothing may be written again once all is there, so the time comes last.
            for number in reversed(numbers):
                self.write(number, record, leg, has_holes=has_holes and number > 0)
            self.wait()
            if self.draw.random() < 0.3:
                call("sync", self.file)
            if self.draw.random() < 0.2 and restarts_at is None:
                call("close", self.file)
                self.begin("open", 1)
        call("close", self.file)


if __name__ == "__main__":
    for each in range(int(sys.argv[2]), int(sys.argv[3])):
        Program(each).run(int(sys.argv[4]) if len(sys.argv) > 4 else None)
