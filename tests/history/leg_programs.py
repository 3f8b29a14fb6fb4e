"""The programs that legs.py starts: WAY ROLE FOLDER and the role's numbers. They need NumPy.

Those that write netCDF know nothing of Sluice. Each imports only the libraries that it uses.
"""

import ctypes
import sys
import time
import zlib
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path
from random import Random
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from .lineage import WAYS
from .machine import MachineLog

NAMES = [f"v{number}" for number in range(24)]
ROWS = 4  # of each writer
COLUMNS = 768
GRID = np.arange(COLUMNS, dtype="f8")
PACE_SECONDS = 0.1
READER_TIMEOUT = 8

Fields = Mapping[str, NDArray[Any]]
T = TypeVar("T")


class Program:
    def __init__(self, way: str, folder: Path) -> None:
        self.way = WAYS[way]
        self.folder = folder / way
        self.stream = self.way.stream(self.folder)
        self._log = MachineLog(folder, 0, notes=True)

    def note(self, kind: str, **details: object) -> None:
        self._log.write(f"leg_{kind}", way=self.way.name, **details)

    def columns_of(self, reader: int) -> slice:
        width = COLUMNS // self.way.readers
        return slice(reader * width, (reader + 1) * width)

    def cell(self, fields: Fields, writer: int, columns: slice) -> int:
        rows = slice(writer * ROWS, (writer + 1) * ROWS)
        return zlib.crc32(b"".join(fields[name][rows, columns].tobytes() for name in NAMES))

    def steps(self, leg: int, rank: int, first: int, end: int) -> Iterator[tuple[int, Fields]]:
        """Every leg has other values, half of which pack. Each step's come in their own order."""
        for step in range(first, end):
            time.sleep(PACE_SECONDS)
            noise = np.random.default_rng([leg, rank, step]).random(
                (len(NAMES), ROWS, COLUMNS), "f4"
            )
            noise[::2] = np.round(noise[::2] * 8)
            fields = dict(Random(step).sample(list(zip(NAMES, noise, strict=True)), len(NAMES)))
            cells = [
                self.cell(fields, 0, self.columns_of(each)) for each in range(self.way.readers)
            ]
            self.note("writing", leg=leg, rank=rank, step=step, cells=cells)
            yield step, fields

    def write(self, leg: int, first: int, end: int, rank: int = 0, resumed_at: int = 0) -> None:
        try:
            if self.way.is_netcdf:
                self._write_file(leg, first, end)
            else:
                self._put(leg, rank, max(first, resumed_at), end)
        except Exception as error:
            self.note("failed", leg=leg, message=repr(error))
            raise

    def _put(self, leg: int, rank: int, first: int, end: int) -> None:
        import sluice

        declaration = sluice.Declaration(
            [sluice.Array(name, "float32", (ROWS * self.way.writers, COLUMNS)) for name in NAMES],
            participants=self.way.writers,
            consumers={"maps": self.way.readers},
            fill_timeout=3,
            queue_limit=4,
        )
        start = rank * ROWS, 0
        with sluice.connect().writer(self.stream, rank, run=f"leg-{leg}") as writer:
            for step, fields in self.steps(leg, rank, first, end):
                how = Random(f"{leg} {rank} {step}").choice(("draft", "started", "hurried"))
                if how == "draft":
                    with writer.begin(step, declaration) as draft:
                        for name, values in fields.items():
                            draft.add({name: values}, start=start)
                elif how == "hurried":
                    put_one = partial(writer.start_put, step, declaration=declaration, start=start)
                    self._put_in_a_hurry(put_one, fields)
                    writer.put(step, {}, declaration)
                else:
                    puts = [
                        writer.start_put(step, {name: values}, declaration, start=start, seal=False)
                        for name, values in fields.items()
                    ]
                    for put in [*puts, writer.start_put(step, {}, declaration)]:
                        put.wait()
                self.note("saved", leg=leg, rank=rank, until=step + 1, by=how)

    def _put_in_a_hurry(self, start_put: Callable[..., Any], fields: Fields) -> None:
        """Only the puts that fail are repeated, so a false acknowledgement would leave a hole."""
        from sluice.errors import CancelledError, RetryableError

        left, timeout = dict(fields), 0.001 * 2 ** Random().uniform(0, 5)
        while left:
            puts = {}
            with suppress(CancelledError):
                for name, values in left.items():
                    puts[name] = start_put({name: values}, seal=False, timeout=timeout)
            for name, put in puts.items():
                with suppress(CancelledError, RetryableError):
                    put.wait()
                    del left[name]
            if left:
                self.note("repeating", puts=len(left))
            timeout *= 4

    def _write_file(self, leg: int, first: int, end: int) -> None:
        kind: type[SerialFile | SharedFile] = SerialFile if self.way.writers == 1 else SharedFile
        file = kind(self.stream, create=leg == 0)
        self.note("opened", leg=leg, records=file.records())
        dice = Random(leg)
        for step, fields in self.steps(leg, file.rank, first, end):
            file.write("time", step, np.array(step, "f8"))
            syncs_after = dice.choice([None, None, dice.randrange(len(NAMES)), len(NAMES) - 1])
            for place, (name, values) in enumerate(fields.items()):
                file.write(name, step, values)
                whole = place == len(NAMES) - 1
                if place == syncs_after and (whole or step > first):
                    file.sync()
                    self.note("saved", leg=leg, rank=file.rank, until=step + whole, by="sync")
        file.close()
        self.note("saved", leg=leg, rank=file.rank, until=end, by="close")

    def read(self, rank: int) -> None:
        import sluice
        from sluice import errors

        def persist(call: Callable[..., T], *arguments: object) -> T:
            while True:
                try:
                    return call(*arguments)
                except errors.RetryableError:
                    continue

        reader = persist(sluice.connect).reader(self.stream, "maps", rank, timeout=READER_TIMEOUT)
        wanted: dict[str, Any] = dict.fromkeys(NAMES, (slice(None), self.columns_of(rank)))
        wanted |= dict.fromkeys(("time", "grid") if self.way.is_netcdf else (), ...)
        while True:
            is_over = (self.folder / "over").exists()
            asked_ns = time.monotonic_ns()
            try:
                step = persist(reader.next)
                try:
                    got = persist(step.read, wanted)
                except errors.DataLostError:
                    self.note("lost", rank=rank, step=step.number)
                    persist(step.release)
                    continue
                cells = [self.cell(got, each, slice(None)) for each in range(self.way.writers)]
                placed = not self.way.is_netcdf or is_placed(got["time"], got["grid"], step.number)
                seen = {"step": step.number, "cells": cells, "placed": placed}
                self.note("got", rank=rank, asked_ns=asked_ns, **seen)
                persist(step.release)
                self.note("released", rank=rank, step=step.number)
            except errors.SluiceError as error:
                code = type(error).__name__
                self.note("told", rank=rank, code=code, step=error.step, message=str(error))
                if is_over and isinstance(error, errors.EndOfStreamError):
                    return
                time.sleep(0.2)

    def read_archive(self, leg: int, first: int) -> None:
        import zarr

        store = zarr.open_consolidated(str(self.folder / "out" / "his.zarr"), mode="r")
        steps, times, grid = (store[name][:] for name in ("step", "time", "grid"))
        arrays = {name: store[name][first:] for name in NAMES}
        rows = []
        for row in range(first, len(steps)):
            fields = {name: values[row - first] for name, values in arrays.items()}
            cells = [
                [
                    self.cell(fields, writer, self.columns_of(reader))
                    for writer in range(self.way.writers)
                ]
                for reader in range(self.way.readers)
            ]
            rows.append({"step": row, "cells": cells, "placed": is_placed(times[row], grid, row)})
        for each in rows:
            self.note("row", leg=leg, **each)
        self.note(
            "archive", leg=leg, steps=len(steps), in_order=list(steps) == [*range(len(steps))]
        )


def is_placed(its_time: object, grid: NDArray[Any], step: int) -> bool:
    return bool(its_time == step and np.array_equal(grid, GRID))


class SerialFile:
    rank = 0

    def __init__(self, path: str, *, create: bool) -> None:
        import netCDF4

        file = self._file = netCDF4.Dataset(path, "w" if create else "a")
        self.sync, self.close = file.sync, file.close
        if create:
            for name, length in ("time", None), ("y", ROWS), ("x", COLUMNS):
                file.createDimension(name, length)
            file.createVariable("time", "f8", "time").units = "hours since 2000-01-01"
            for name in NAMES:
                file.createVariable(name, "f4", ("time", "y", "x"))
            file.createVariable("grid", "f8", "x")[:] = GRID

    def records(self) -> int:
        return len(self._file.dimensions["time"])

    def write(self, name: str, record: int, values: NDArray[Any]) -> None:
        self._file[name][record] = values


class SharedFile:
    """Through PnetCDF."""

    FLOAT, DOUBLE, FORMAT_64BIT, WRITE = 5, 6, 0x200, 1
    VARIABLES = ("time", *NAMES, "grid")

    def __init__(self, path: str, *, create: bool) -> None:
        from mpi4py import MPI

        ctypes.CDLL("libpnetcdf.so", ctypes.RTLD_GLOBAL)
        self._library, self._id = ctypes.CDLL(None), ctypes.c_int()
        self.rank: int = MPI.COMM_WORLD.rank
        world, hints = (ctypes.c_void_p(MPI._handleof(e)) for e in (MPI.COMM_WORLD, MPI.INFO_NULL))
        verb, mode = ("create", self.FORMAT_64BIT) if create else ("open", self.WRITE)
        self._call(verb, world, path.encode(), mode, hints, ctypes.byref(self._id))
        if create:
            self._define(MPI.COMM_WORLD.size)

    def records(self) -> int:
        length = ctypes.c_int64()
        self._call("inq_dimlen", self._id, 0, ctypes.byref(length))
        return length.value

    def write(self, name: str, record: int, values: NDArray[Any]) -> None:
        start, count = np.array([[record, self.rank * ROWS, 0], [1, ROWS, COLUMNS]], "i8")
        verb = "put_vara_double_all" if name == "time" else "put_vara_float_all"
        number = self.VARIABLES.index(name)
        self._call(verb, self._id, number, start.ctypes, count.ctypes, values.ctypes)

    def sync(self) -> None:
        self._call("sync", self._id)

    def close(self) -> None:
        self._call("close", self._id)

    def _define(self, ranks: int) -> None:
        unused = ctypes.byref(ctypes.c_int())
        for axis, length in (b"time", 0), (b"y", ROWS * ranks), (b"x", COLUMNS):
            self._call("def_dim", self._id, axis, ctypes.c_int64(length), unused)
        for name in self.VARIABLES:
            dims = np.array({"time": [0], "grid": [2]}.get(name, [0, 1, 2]), "i4")
            dtype = self.FLOAT if name in NAMES else self.DOUBLE
            self._call("def_var", self._id, name.encode(), dtype, dims.size, dims.ctypes, unused)
        self._call("enddef", self._id)
        self._call("put_var_double_all", self._id, self.VARIABLES.index("grid"), GRID.ctypes)

    def _call(self, verb: str, *arguments: object) -> None:
        if status := getattr(self._library, f"ncmpi_{verb}")(*arguments):
            raise OSError(f"ncmpi_{verb} gave {status}")


if __name__ == "__main__":
    getattr(Program(sys.argv[1], Path(sys.argv[3])), sys.argv[2])(*map(int, sys.argv[4:]))
