"""Seeded random programs of PnetCDF whose ranks overwrite, post, cancel and leave holes.

drawn_requests.py pnetcdf FIRST END writes SEED.nc for each seed. The variable `seen` gets what each
rank was told on the way, so a wrong answer shows in the file.
"""

import ctypes
import random
import sys

import numpy as np
from drawn_together import FILL, RANK, RANKS, call, handle, offsets
from mpi4py import MPI

SHAPE = [4, 6, 300 * RANKS]  # Each rank writes a band of the last axis.
TIME, SEEN, FLOATS, BYTES = range(4)
CDF5, INT, FLOAT, DOUBLE, UBYTE = 0x20, 4, 5, 6, 7


class Program:
    def __init__(self, seed: int) -> None:
        self.alike, self.own = random.Random(seed), random.Random(f"{seed} {RANK}")
        self.file = ctypes.c_int()
        self.pending: list[tuple[ctypes.c_int, object]] = []
        self.seen = 0
        world, hints = handle(MPI.COMM_WORLD), handle(MPI.INFO_NULL)
        call("create", world, f"{seed}.nc".encode(), CDF5, hints, ctypes.byref(self.file))
        unused = ctypes.byref(ctypes.c_int())
        for number, length in enumerate([0, RANKS, *SHAPE]):
            call("def_dim", self.file, f"d{number}".encode(), ctypes.c_int64(length), unused)
        grid = [0, 2, 3, 4]
        variables = [(DOUBLE, [0]), (INT, [0, 1]), (FLOAT, grid), (UBYTE, grid)]
        for name, (kind, axes) in zip(["time", "seen", "floats", "bytes"], variables, strict=True):
            dims = np.array(axes, "i4")
            call("def_var", self.file, name.encode(), kind, dims.size, dims.ctypes, unused)
        call("set_fill", self.file, FILL, None)
        call("enddef", self.file)
        call("buffer_attach", self.file, ctypes.c_int64(1 << 22))

    def slabs(self) -> list[list[list[int]]]:
        """The starts, counts and strides of some writes."""
        band = [*SHAPE[:2], 300]
        if self.own.random() < 0.3:  # Row by row.
            level = self.own.randrange(band[0])
            rows = list(range(band[1]))[:: self.own.choice([1, -1])]
            return [[[level, row, 300 * RANK], [1, 1, 300], [1, 1, 1]] for row in rows]
        starts = [self.own.choice([0, 0, self.own.randrange(n)]) for n in band]
        strides = [self.own.choice([1, 1, 1, 1, 2]) for _ in band]
        most = [(n - 1 - a) // step + 1 for n, a, step in zip(band, starts, strides, strict=True)]
        starts[2] += 300 * RANK
        return [[starts, [self.own.choice([n, self.own.randint(1, n)]) for n in most], strides]]

    def write(self, record: int) -> None:
        variable, way = self.own.choice([FLOATS, BYTES]), self.own.choice(["put", "iput", "bput"])
        for start, count, stride in self.slabs():
            values = ((np.arange(np.prod(count)) + self.own.randrange(99)) % 256).astype("u1")
            places = offsets([record, *start]), offsets([1, *count]), offsets([1, *stride])
            request = ctypes.c_int()
            ids = [ctypes.byref(request)] * (way != "put")
            call(f"{way}_vars_uchar", self.file, variable, *places, values.ctypes, *ids)
            self.pending += [(request, values)] * len(ids)

    def end_request(self) -> None:
        """One at a time, since PnetCDF gives the writes of one wait no order."""
        request, _ = self.pending.pop(self.own.randrange(len(self.pending)))
        verb = self.own.choice(["wait", "wait", "wait", "cancel"])
        call(verb, self.file, 1, ctypes.byref(request), None)
        count = ctypes.c_int()
        call("inq_nreqs", self.file, ctypes.byref(count))
        self.seen = (31 * self.seen + count.value + request.value) % 1_000_003

    def run(self) -> None:
        for record in range(2):
            for variable in FLOATS, BYTES:
                call("fill_var_rec", self.file, variable, ctypes.c_int64(record))
            call("begin_indep_data", self.file)
            for _ in range(self.alike.randint(1, 3)):
                for _ in range(self.own.randint(0, 4)):
                    self.write(record)
                    while self.pending and self.own.random() < 0.5:
                        self.end_request()
                call(self.alike.choice(["sync", "sync_numrecs"]), self.file)
            while self.pending:
                self.end_request()
            time, back = np.array([record + 0.5]), np.zeros(1)
            if self.alike.randrange(RANKS) == RANK:
                call("put_var1_double", self.file, TIME, offsets([record]), time.ctypes)
            call("end_indep_data", self.file)
            call("iget_var1_double", self.file, TIME, offsets([record]), back.ctypes, None)
            call("wait_all", self.file, -1, None, None)
            seen = np.array([self.seen + 2 * back[0]], "i4")
            call("put_var1_int_all", self.file, SEEN, offsets([record, RANK]), seen.ctypes)
        call("buffer_detach", self.file)
        call("close", self.file)


if __name__ == "__main__":
    for each in range(int(sys.argv[2]), int(sys.argv[3])):
        Program(each).run()
