"""Small programs that write netCDF, and ways to launch them and to read what they left."""

import dataclasses
import sys
import textwrap
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lab import SLUICE, Cluster, Outcome, run

HEAD = """
import os, signal, sys
import netCDF4, numpy as np

def create(path="his.nc", records=None, depth=5.0, **attributes):
    file = netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_OFFSET")
    file.setncatts(attributes)
    file.createDimension("time", records)
    file.createDimension("x", 40)
    file.createVariable("time", "f8", "time").units = "hours since 2000-01-01"
    file.createVariable("u", "f4", ("time", "x"))
    file.createVariable("v", "f4", ("time", "x"))
    file.createVariable("depth", "f8", "x")
    file["depth"][:] = depth
    return file

def reopen(path="his.nc"):
    return netCDF4.Dataset(path, "a")

def write(file, record, time, names="uv"):
    file["time"][record] = time
    for name in names:
        file[name][record] = time

def leg(times, *arguments, **options):
    with create(*arguments, **options) as file:
        for record, time in enumerate(times):
            write(file, record, time)

def crash():
    os.kill(os.getpid(), signal.SIGKILL)

def tile(number, count=2, depth=5.0, name="his"):
    # One of XIOS's files, of a grid of 40 points.
    width = 40 // count
    file = netCDF4.Dataset(f"{name}_{number:04}.nc", "w", format="NETCDF3_64BIT_OFFSET")
    file.setncatts(dict(
        DOMAIN_number_total=count, DOMAIN_number=number, DOMAIN_dimensions_ids=[2],
        DOMAIN_size_global=[40], DOMAIN_position_first=[number * width + 1],
        DOMAIN_position_last=[(number + 1) * width], DOMAIN_halo_size_start=[0],
        DOMAIN_halo_size_end=[0]))
    file.createDimension("time", None)
    file.createDimension("x", width)
    file.createVariable("time", "f8", "time").units = "hours since 2000-01-01"
    file.createVariable("u", "f4", ("time", "x"))
    file.createVariable("v", "f4", ("time", "x"))
    file.createVariable("depth", "f8", "x")
    file["depth"][:] = depth
    return file

def in_turn(*programs):
    # Each in a process of its own. Gives whether any failed.
    codes = []
    for program in programs:
        if os.fork() == 0:
            program()
            sys.exit()
        codes.append(os.wait()[1])
    return int(any(codes))
"""
ARCHIVE = ("--archive", "out")
UNREAD = ("--consumers", "test")


def model(program: str) -> list[object]:
    return [sys.executable, "-c", HEAD + textwrap.dedent(program)]


def command_of(
    program: str, *options: object, pattern: str = "his*", rules: str = ""
) -> list[object]:
    files = ["--netcdf", pattern]
    if rules:
        Path("rules").write_text(f"[{pattern}]\n{rules}\n")
        files = ["--netcdf-rules", "rules"]
    return [SLUICE, "run", *files, *(options or UNREAD), "--", *model(program)]


def launch(program: str, *options: object, pattern: str = "his*", rules: str = "") -> Outcome:
    ended = run(*command_of(program, *options, pattern=pattern, rules=rules), quiet=True)
    said = ended.text + ended.err
    print(f"$ sluice run {options} -- {program.strip()[:60]!r} -> {ended.code}\n{said}", flush=True)
    told = "\n".join(line for line in ended.err.splitlines() if line.startswith("sluice: "))
    return dataclasses.replace(ended, command="sluice run", err=told)


def stream_of(path: str = "his.nc") -> str:
    return str(Path(path).absolute())


def in_stream(cluster: Cluster, name: str = "u", stream: str = "") -> list[NDArray[Any]]:
    """That array of each complete step."""
    with cluster.connect() as client:
        observer = client.observer(stream or stream_of())
        return [np.array(observer.open(step)[name][...]) for step in observer.steps()]


def firsts(arrays: Iterable[NDArray[Any]]) -> list[float]:
    return [float(np.ravel(array)[0]) for array in arrays]


def in_archive(name: str = "u", store: str = "out/his.zarr") -> NDArray[Any]:
    import xarray

    with xarray.open_zarr(store, decode_times=False, chunks=None) as dataset:  # type: ignore[no-untyped-call]
        return np.asarray(dataset[name].values)
