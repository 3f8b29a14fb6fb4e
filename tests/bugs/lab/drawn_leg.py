"""One leg of a model, by a plan: as one process, as tiles, or as ranks that share a file.

drawn_leg.py PLAN writes, and notes in the plan's log what each sync or close has confirmed.
drawn_leg.py FILE... prints the records of files, or null for those that give an error.
"""

import contextlib
import ctypes
import dataclasses
import fcntl
import json
import os
import random
import signal
import struct
import sys
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np

WIDTH, FIELDS = 600, "uv"  # A field is over 1 KiB, so ranks do not tell each other its values.
FAILS = 3
Record = dict[str, list[float]]


@dataclasses.dataclass
class Plan:
    leg: int
    sharing: str  # alone, tiles or ranks
    writers: int
    form: str
    saves: str  # sync, close or seldom
    has_holes: bool  # The end of `v` is never written.
    depth: float
    records: list[tuple[int, str, int]]  # The time, the file's stem, and the place in that.
    creates: list[int]  # The times at which a file is created.
    log: str
    fault: str = ""  # It strikes one writer, before one field of one record.
    victim: int = 0
    strikes_at: tuple[int, str] = (0, "u")
    is_short: bool = False  # The last record has only `u`.


def field(leg: int, time: int, name: str) -> Any:
    return np.arange(WIDTH, dtype="f4") / 1024 + 1000 * leg + 10 * time + FIELDS.index(name)


class OwnFile:
    """All of the grid, or one of XIOS's tiles."""

    def __init__(self, plan: Plan, number: int, stem: str, creates: bool) -> None:
        count = plan.writers
        self.first, width = WIDTH // count * number, WIDTH // count
        path = f"{stem}_{number:04}.nc" if count > 1 else f"{stem}.nc"
        self.file = netCDF4.Dataset(path, "w" if creates else "a", format=plan.form)
        if not creates:
            return
        if count > 1:
            place = {"position_first": self.first + 1, "position_last": self.first + width}
            place |= {"number_total": count, "number": number, "size_global": WIDTH}
            place |= {"dimensions_ids": 2, "halo_size_start": 0, "halo_size_end": 0}
            self.file.setncatts({f"DOMAIN_{key}": np.int32(value) for key, value in place.items()})
        self.file.createDimension("time", None)
        self.file.createDimension("x", width)
        self.file.createVariable("time", "f8", "time").units = "hours since 2000-01-01"
        for name in FIELDS:
            self.file.createVariable(name, "f4", ("time", "x"))
        self.file.createVariable("depth", "f8")[...] = plan.depth

    def date(self, record: int, time: int) -> None:
        self.file["time"][record] = time

    def put(self, name: str, record: int, first: int, values: Any) -> None:
        self.file[name][record, first - self.first : first - self.first + len(values)] = values

    def sync(self) -> None:
        self.file.sync()

    def close(self) -> None:
        self.file.close()


class SharedFile:
    """Through PnetCDF's collective calls."""

    def __init__(self, plan: Plan, _number: int, stem: str, creates: bool) -> None:
        from mpi4py import MPI

        ctypes.CDLL("libpnetcdf.so", ctypes.RTLD_GLOBAL)
        world, hints = (ctypes.c_void_p(MPI._handleof(h)) for h in (MPI.COMM_WORLD, MPI.INFO_NULL))
        self.file, unused = ctypes.c_int(), ctypes.byref(ctypes.c_int())
        verb, mode = ("create", 0x20) if creates else ("open", 1)
        self.call(verb, world, f"{stem}.nc".encode(), mode, hints, ctypes.byref(self.file))
        if not creates:
            return
        dims = np.array([0, 1], "i4").ctypes
        self.call("set_fill", self.file, 0, unused)
        for name, length in (b"time", 0), (b"x", WIDTH):
            self.call("def_dim", self.file, name, ctypes.c_int64(length), unused)
        for name, kind, axes in (b"time", 6, 1), (b"u", 5, 2), (b"v", 5, 2), (b"depth", 6, 0):
            self.call("def_var", self.file, name, kind, axes, dims, unused)
        units = b"hours since 2000-01-01"
        self.call("put_att_text", self.file, 0, b"units", ctypes.c_int64(len(units)), units)
        self.call("enddef", self.file)
        self.call("put_var_double_all", self.file, 3, np.array([plan.depth], "f8").ctypes)

    @staticmethod
    def call(name: str, *arguments: object) -> None:
        if (status := getattr(ctypes.CDLL(None), f"ncmpi_{name}")(*arguments)) != 0:
            raise RuntimeError(f"{name} gave {status}")

    def date(self, record: int, time: int) -> None:
        place, value = np.array([record]), np.array([time], "f8")
        self.call("put_var1_double_all", self.file, 0, place.ctypes, value.ctypes)

    def put(self, name: str, record: int, first: int, values: Any) -> None:
        box = np.array([record, first]).ctypes, np.array([1, len(values)]).ctypes
        self.call("put_vara_float_all", self.file, 1 + FIELDS.index(name), *box, values.ctypes)

    def sync(self) -> None:
        self.call("sync", self.file)

    def close(self) -> None:
        self.call("close", self.file)


def strike(fault: str, file: OwnFile | SharedFile) -> None:
    if fault == "full disk":
        os.system("dd if=/dev/zero bs=4k >> ballast 2> /dev/null")
        return
    if fault == "close and fail":
        file.close()
        sys.exit(FAILS)
    if fault == "exception":
        raise ZeroDivisionError
    if fault == "power cut":
        fcntl.ioctl(os.open(".", os.O_RDONLY), 0x8004587D, struct.pack("I", 2))  # ext4's shutdown.
    os.kill(os.getpid(), signal.SIGKILL)


def write(plan: Plan, number: int) -> None:
    draw = random.Random(plan.leg)  # Ranks make the same calls.
    first, end = (WIDTH // plan.writers * each for each in (number, number + 1))
    file: OwnFile | SharedFile | None = None
    for place, (time, stem, record) in enumerate(plan.records):
        how = plan, number, stem, time in plan.creates
        file = file or (SharedFile(*how) if plan.sharing == "ranks" else OwnFile(*how))
        is_last = place + 1 == len(plan.records)
        file.date(record, time)
        for name in FIELDS[: 1 if plan.is_short and is_last else None]:
            if plan.fault and (number, time, name) == (plan.victim, *plan.strikes_at):
                strike(plan.fault, file)
            values = field(plan.leg, time, name)[: WIDTH - 3 * (plan.has_holes and name == "v")]
            cut = first + draw.randrange(1, 50)
            slabs = draw.choice([[(first, end)], [(cut, end), (first, cut)]])
            for low, high in slabs:
                file.put(name, record, low, values[low:high])
        if is_last or plan.saves == "close" or plan.records[place + 1][1] != stem:
            file.close()
            file = None
        elif plan.saves == "sync" or time % 3 == 0:
            file.sync()
        else:
            continue
        with Path(plan.log).open("a") as log:
            print(number, time, file=log)


def write_or_warn(plan: Plan, number: int) -> None:
    """On a full disk it is a program that only warns if its output fails."""
    ignored = (OSError, RuntimeError) if plan.fault == "full disk" else ()
    with contextlib.suppress(*ignored):
        write(plan, number)


def write_tiles(plan: Plan) -> None:
    """As a launcher does, it kills the others once one has failed."""
    running = set()
    for number in range(plan.writers):
        if (child := os.fork()) == 0:
            write_or_warn(plan, number)
            sys.exit()
        running.add(child)
    while running:
        child, status = os.wait()
        running.remove(child)
        if status != 0:
            for other in running:
                os.kill(other, signal.SIGKILL)
                os.waitpid(other, 0)
            sys.exit(FAILS)


def read(path: str) -> list[Record | None] | None:
    def record_of(file: Any, record: int) -> Record | None:
        try:
            values = {name: file[name][record] for name in ("time", *FIELDS)}
            values["depth"] = file["depth"][...]
        except RuntimeError:
            return None
        return {name: np.ravel(each).tolist() for name, each in values.items()}

    try:
        with netCDF4.Dataset(path) as file:
            file.set_auto_mask(False)
            return [record_of(file, record) for record in range(len(file.dimensions["time"]))]
    except OSError:
        return None


def main() -> None:
    if not sys.argv[1].startswith("{"):
        print(json.dumps({path: read(path) for path in sys.argv[1:]}))
        return
    plan = Plan(**json.loads(sys.argv[1]))
    if plan.sharing == "tiles":
        write_tiles(plan)
    else:
        write_or_warn(plan, int(os.environ.get("OMPI_COMM_WORLD_RANK", "0")))


if __name__ == "__main__":
    main()
