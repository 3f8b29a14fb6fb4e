"""Times a model's output through netCDF, with and without the layer, and through its own puts.

netcdf_output.py FIELD.npy needs $SLUICE_CLUSTER, and `sluice` on the PATH. It writes in the current
folder. Each record has eight copies of the field, and the model computes between records.
netcdf_link.sh runs it through a limited link.
"""

import ctypes
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import numpy as np

import sluice

RECORDS, ROUNDS, COMPUTE_SECONDS = 8, 3, 0.15
NAMES = [f"v{number}" for number in range(8)]
WAYS = ["own, cached", "own", "a copy", "layer, synced", "layer", "plain, synced", "deflated"]
# Through a link, a synced file is stood for by the least that it needs: its bytes cross once.
SINK = os.environ.get("SINK")
if SINK:
    WAYS = ["own", "layer, synced", "bytes alone"]
FIELD = np.ascontiguousarray(np.load(sys.argv[1]), np.float32)
FIELDS = {name: FIELD.copy() for name in NAMES}
Output = Callable[[int], object]


def own_calls(fields: Mapping[str, Any]) -> Output:
    arrays = [sluice.Array(name, FIELD.dtype, FIELD.shape) for name in NAMES]
    declaration = sluice.Declaration(arrays, consumers={"bench": 1})
    writer = sluice.connect().writer(str(Path("his.nc").resolve()))
    return lambda record: writer.put(record, fields, declaration)


def copies() -> Output:
    records = np.ones((2, len(NAMES), *FIELD.shape), np.float32)
    return lambda record: np.stack(list(FIELDS.values()), out=records[record % 2])


def bytes_alone() -> Output:
    sink = socket.create_connection((SINK, 7100))
    sink.sendall((len(NAMES) * FIELD.nbytes).to_bytes(8, "little"))

    def output(_: int) -> None:
        for field in FIELDS.values():
            sink.sendall(field.data)
        assert sink.recv(1)

    return output


def netcdf_calls(way: str) -> Output:
    ctypes.CDLL("libnetcdf.so", ctypes.RTLD_GLOBAL)
    library, file, size = ctypes.CDLL(None), ctypes.c_int(), ctypes.c_size_t

    def call(name: str, *arguments: object) -> None:
        assert getattr(library, f"nc_{name}")(*arguments) == 0, name

    call("create", b"his.nc", 0x1000 if way == "deflated" else 0x200, ctypes.byref(file))
    call("set_fill", file, 0x100, None)
    for number, length in enumerate((0, *FIELD.shape)):
        call("def_dim", file, f"d{number}".encode(), size(length), None)
    dims = np.arange(FIELD.ndim + 1, dtype=np.int32)
    for number, name in enumerate(NAMES):
        call("def_var", file, name.encode(), 5, dims.size, dims.ctypes, None)
        if way == "deflated":
            call("def_var_deflate", file, number, 1, 1, 1)
    call("enddef", file)

    def output(record: int) -> None:
        start, count = np.array([record] + [0] * FIELD.ndim), np.array([1, *FIELD.shape])
        for number, field in enumerate(FIELDS.values()):
            call("put_vara_float", file, number, start.ctypes, count.ctypes, field.ctypes)
        if way != "layer" or record == RECORDS - 1:
            call("sync", file)
        if way == "plain, synced":
            with Path("his.nc").open("rb") as written:
                os.fsync(written)

    return output


def most_memory() -> int:
    return int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]) * 1024


def model(way: str) -> tuple[float, float]:
    """The median stall in ms, after two records and before the last, and the growth in records."""
    others: dict[str, Callable[[], Output]] = {
        "own, cached": lambda: own_calls(dict.fromkeys(NAMES, FIELD)),
        "own": lambda: own_calls(FIELDS),
        "a copy": copies,
        "bytes alone": bytes_alone,
    }
    output = others[way]() if way in others else netcdf_calls(way)
    stalls, before = [], most_memory()
    for record in range(RECORDS):
        began = time.perf_counter()
        output(record)
        stalls.append(time.perf_counter() - began)
        time.sleep(COMPUTE_SECONDS)
    growth = (most_memory() - before) / (len(NAMES) * FIELD.nbytes)
    return 1e3 * statistics.median(stalls[2:-1]), growth


def measured(way: str) -> list[float]:
    layer = ["sluice", "run", "--netcdf", "his.nc", "--consumers", "bench", "--"]
    command = [sys.executable, str(Path(__file__).resolve()), str(Path(sys.argv[1]).resolve()), way]
    with tempfile.TemporaryDirectory(dir=".") as folder:
        words = (layer if way.startswith("layer") else []) + command
        ended = subprocess.run(words, cwd=folder, capture_output=True, check=True)
        with sluice.connect() as client:
            client.rewind(str(Path(folder, "his.nc").resolve()), 0)
    return [float(word) for word in ended.stdout.split()]


if __name__ == "__main__":
    if len(sys.argv) > 2:
        print(*model(sys.argv[2]))
        sys.exit()
    rounds = [[measured(way) for way in WAYS] for _ in range(ROUNDS)]
    print(f"ms for a record of {len(NAMES) * FIELD.nbytes / 1e6:.0f} MB: the median, and the range")
    for way, (times, growth) in zip(WAYS, np.transpose(rounds, (1, 2, 0)), strict=True):
        spread = f"({min(times):.1f} to {max(times):.1f})"
        print(f"{way:14} {np.median(times):7.1f} {spread}, grew by {max(growth):.2f} records")
