"""Runs programs under `sluice run --netcdf`, and compares streams with real files."""

import subprocess
import sys
import textwrap
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest

import sluice
from support import PATIENCE, ROOT

HERE = Path(__file__).parent
# Debian has netCDF 4.9, and scripts/set-up.sh installs 4.10.
LATER = ROOT / "build" / "deps" / "netcdf"
PYTHONS = [
    pytest.param(Path(sys.executable), id="4.9"),
    pytest.param(
        LATER / "bin" / "python",
        id="4.10",
        marks=pytest.mark.skipif(not LATER.exists(), reason="needs netCDF 4.10"),
    ),
]

# What the tests' small models begin with.
MODEL = """
import atexit, os, signal, sys
import netCDF4, numpy as np

def create(path="his.nc", format="NETCDF3_64BIT_OFFSET", depth=5.0):
    file = netCDF4.Dataset(path, "w", format=format)
    file.createDimension("time", None)
    file.createDimension("x", 40)
    file.createVariable("time", "f8", "time").units = "hours since 2000-01-01"
    file.createVariable("u", "f4", ("time", "x"))
    file.createVariable("v", "f4", ("time", "x"))
    file.createVariable("depth", "f8")
    file["depth"][...] = depth
    return file

def write(file, record, time, names="uv"):
    file["time"][record] = time
    for name in names:
        file[name][record] = time

def leg(times, *args, **options):
    with create(*args, **options) as file:
        for record, time in enumerate(times):
            write(file, record, time)

def crash():
    os.kill(os.getpid(), signal.SIGKILL)
"""


def model(program: str) -> list[object]:
    return [sys.executable, "-c", MODEL + textwrap.dedent(program)]


def launch(
    command: Sequence[object],
    *options: object,
    pattern: str = "his*.nc",
    rules: str = "",
    readers: Sequence[str] = ("--consumers", "test"),
    exits: int = 0,
) -> str:
    """Returns what was said on standard error."""
    files = ["--netcdf", pattern]
    if rules:
        Path("rules").write_text(f"[{pattern}]\n{rules}\n")
        files = ["--netcdf-rules", "rules"]
    words = [str(word) for word in ["sluice", "run", *files, *readers, *options, "--", *command]]
    ended = subprocess.run(words, capture_output=True, text=True, timeout=5 * PATIENCE, check=False)
    assert ended.returncode == exits, ended.stdout + ended.stderr
    return ended.stderr


def stream_of(path: str | Path = "his.nc") -> str:
    return str(Path(path).resolve())


def steps_of(client: sluice.Client, stream: str) -> list[sluice.Step]:
    observer = client.observer(stream)
    return [observer.open(number) for number in observer.steps()]


def series(client: sluice.Client, name: str = "time", stream: str = "") -> list[float]:
    """The first element of that array in each step."""
    steps = steps_of(client, stream or stream_of())
    return [float(np.ravel(step[name][...])[0]) for step in steps]


def _plain(attributes: Mapping[str, Any]) -> dict[str, object]:
    def plain(value: Any) -> object:
        if isinstance(value, str | bytes):
            return value.decode() if isinstance(value, bytes) else value
        array = np.ravel(value)
        return array.tolist() if array.dtype.kind == "U" else (array.dtype.str, array.tobytes())

    return {name: plain(value) for name, value in attributes.items()}


def assert_same(
    steps: Sequence[sluice.Step], path: str | Path, ignored: Sequence[str] = ()
) -> None:
    """The steps have the file's values, bit for bit. The last also has all its definitions."""
    with netCDF4.Dataset(path) as file:
        file.set_auto_maskandscale(False)
        file.set_auto_chartostring(False)
        axis = next((name for name, dim in file.dimensions.items() if dim.isunlimited()), None)
        has_records = any(axis in each.dimensions for each in file.variables.values())
        assert len(steps) == (len(file.dimensions[axis]) if has_records else 1)
        if not steps:
            return
        wanted = vars(file) | {"sluice_record_dim": axis or ""}
        got = dict(steps[-1].attrs)
        for name in ignored:
            wanted.pop(name, None)
            got.pop(name, None)
        assert _plain(got) == _plain(wanted)
        assert list(steps[-1]) == list(file.variables)
        for name, variable in file.variables.items():
            last = steps[-1][name]
            units = {"units": last.units} if last.units else {}
            assert _plain({**last.attrs, **units}) == _plain(vars(variable)), name
            assert last.dims == tuple(dim for dim in variable.dimensions if dim != axis)
            for record, step in enumerate(steps):
                if name not in step:
                    continue  # It was defined later.
                values = np.asarray(
                    variable[record] if axis in variable.dimensions else variable[...]
                )
                held = np.asarray(step[name][...])
                assert held.tobytes() == values.tobytes(), (name, record, held, values)
                if values.dtype.kind != "S":
                    assert (held.dtype, held.shape) == (values.dtype, values.shape)
