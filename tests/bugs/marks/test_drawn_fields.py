"""A field means the same in its live step, its export, its import, its archives and their files.

`SLUICE_SEEDS=100` tries that many seeds.
"""

import os
import sys
from collections import ChainMap
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray
from drawn_fields import LENGTH, SHORT, Dice, Field
from numpy.typing import NDArray

import sluice
from lab import BUILD, Cluster, Lab, expect, run
from lab.netcdf_files import convert, loaded

STEPS, PERIOD = 4, 2
SOME = 40  # Of the fields, for the archive that has the most variables of each.
STATISTICS = "mean", "min", "max", "sum"
ABSENT = np.full(LENGTH, np.nan)
# Where the steps begin and end. Each period is a day.
HOURS = [0, 6, 24, 40, 48]
CLOCK = [
    sluice.Array("time", "float64", units="hours since 2000-01-01", attrs={"bounds": "ends"}),
    sluice.Array("ends", "float64", 2, dims="two"),
]
Meanings = dict[str, tuple[sluice.Array, NDArray[Any]]]


def put(cluster: Cluster, fields: list[Field], steps: range) -> None:
    with cluster.connect().writer("s") as writer:
        for step in steps:
            rows = [(each.array, row) for each in fields if (row := each.rows[step])]
            groups = dict.fromkeys(["live", "steps", "means", "extremes", "days"], 1)
            layout = sluice.Declaration([*CLOCK, *(array for array, _ in rows)], consumers=groups)
            due = {a.name: row.put for a, row in rows if step == steps[0] or not a.fixed}
            ends = np.array(HOURS[step : step + 2], float)
            writer.put(step, due | {"time": ends.mean(), "ends": ends}, layout)


def in_step(fields: list[Field], step: int) -> Meanings:
    return {each.array.name: (each.array, row.shown) for each in fields if (row := each.rows[step])}


def along_steps(fields: list[Field]) -> Meanings:
    return {
        each.array.name: (each.array, np.array([row.shown if row else ABSENT for row in each.rows]))
        for each in fields
    }


def reduced(fields: list[Field], statistic: str) -> Meanings:
    meanings = {}
    for each in fields:
        periods = [each.rows[first : first + PERIOD] for first in range(0, STEPS, PERIOD)]
        had = [[row.counted for row in rows if row] or [ABSENT] for rows in periods]
        name = f"{each.array.name}_{statistic}".removesuffix("_mean")
        meanings[name] = each.array, np.array([getattr(np, statistic)(rows, 0) for rows in had])
    return meanings


def of_present(fields: list[Field], statistic: str) -> Meanings:
    """By the day, of the values that are there. A mean weighs them by their hours."""
    meanings = {}
    for each in fields:
        rows = np.array([row.counted if row else ABSENT for row in each.rows])
        rows = rows.reshape(-1, PERIOD, LENGTH)
        days: Any = np.ma.masked_where(np.isnan(rows), rows)  # type: ignore[no-untyped-call]
        hours = np.diff(HOURS).reshape(-1, PERIOD, 1) * ~np.isnan(rows)
        wanted = (
            (days * hours).sum(1) / hours.sum(1)
            if statistic == "mean"
            else getattr(days, statistic)(1)
        )
        name = f"{each.array.name}_{statistic}".removesuffix("_mean")
        meanings[name] = each.array, wanted.filled(np.nan)
    return meanings


def faults(where: object, got: Mapping[Any, Any], meanings: Meanings) -> list[str]:
    """xarray may decode into float32."""
    return [
        f"{where}: {name} {array.element_type} fill={array.fill} {dict(array.attrs)} "
        f"reads as {np.asarray(got[name]).tolist()}, not {wanted.tolist()}"
        for name, (array, wanted) in meanings.items()
        if not np.allclose(np.asarray(got[name]).astype(wanted.dtype), wanted, 2e-7, 0, True)
    ]


def faults_of_live_steps(cluster: Cluster, fields: list[Field]) -> list[str]:
    found = []
    for number in range(STEPS):
        step, meanings = cluster.connect().observer("s").open(number), in_step(fields, number)
        filled = {name: meant for name, meant in meanings.items() if meant[0].fill is not None}
        starts = {name: (array, wanted[:SHORT]) for name, (array, wanted) in meanings.items()}
        for lazy in False, True:  # Without a fill value, a hole cannot be read.
            found += faults(number, step.to_xarray(list(filled), lazy=lazy), filled)
            found += faults(number, step.to_xarray(isel={"x": slice(SHORT)}, lazy=lazy), starts)
        for name, (array, wanted) in meanings.items():
            if array.dtype.kind != "c" and step[name].statistics().count != sum(~np.isnan(wanted)):
                found.append(f"step {number}: statistics miscount {array} {dict(array.attrs)}")
    return found


@pytest.mark.filterwarnings("ignore::xarray.SerializationWarning")
@pytest.mark.parametrize("seed", range(int(os.environ.get("SLUICE_SEEDS", "1"))))
def test_drawn_fields_mean_the_same_everywhere(lab: Lab, seed: int) -> None:
    dice = Dice(seed)
    fields = [dice.field(f"a{number}", STEPS) for number in range(150)]
    real = [each for each in fields if each.array.dtype.kind != "c"]
    fixed = [dice.fixed_field(f"f{number}", STEPS) for number in range(30)]
    names = ",".join(each.array.name for each in real + fixed)
    some = ",".join(each.array.name for each in real[:SOME] + fixed)
    recipes: dict[str, list[object]] = {
        "steps": [],
        "means": ["--mean", PERIOD],
        "extremes": ["--mean", PERIOD, "--min", PERIOD, "--max", PERIOD, "--arrays", names],
        "days": ["--skip-missing", "--arrays", some, *(f"--{each}=day" for each in STATISTICS)],
    }
    cluster = lab.up()
    for steps in range(1), range(1, STEPS):  # So the archives go on from what they have recorded.
        put(cluster, fields + fixed, steps)
        for name, options in recipes.items():
            words = ["--to", name, "--group", name, "--trust-filters", "--threads", 4, *options]
            ended = cluster.sluice("archive", "s", *words)
            assert ended.code == 0 or (len(steps) == 1 and "had an array" in ended.err), ended
    stores = {
        "steps": along_steps(fields),
        "means": reduced(fields, "mean"),
        "extremes": reduced(real, "mean") | reduced(real, "min") | reduced(real, "max"),
        "days": dict(ChainMap(*(of_present(real[:SOME], each) for each in STATISTICS))),
    }
    stores = {name: meanings | in_step(fixed, 0) for name, meanings in stores.items()}
    fields += fixed
    found = faults_of_live_steps(cluster, fields)
    for store, meanings in stores.items():
        found += faults(
            f"the engine on {store}", xarray.open_dataset(store, engine="sluice"), meanings
        )
        convert(folder=store, to=f"{store}.nc").must()
        found += faults(f"{store}.nc", loaded(f"{store}.nc"), meanings)
    # In the cluster, only a mark can show that an integer is missing.
    can_miss = [each for each in fields if each.array.dtype.kind in "fc" and not each.array.fixed]
    live = xarray.open_dataset("s", engine="sluice", cluster=cluster.file)
    found += faults("the engine on the stream", live, along_steps(can_miss))
    cluster.sluice("export", "--to", "saved").must()
    for step in range(STEPS):
        run(sys.executable, "-m", "zipfile", "-e", f"saved/s/{step}/small-0.zip", step).must()
        stores[str(step)] = in_step(fields, step)
    for python in sys.executable, BUILD / "deps/zarr3/bin/python":
        run(python, Path(__file__).with_name("decode_stores.py"), *stores).must()
        for store, meanings in stores.items():
            found += faults(f"{store} by {python}", np.load(f"{store}.npz"), meanings)
    later = lab.up()
    later.sluice("import", "--from", "saved").must()
    found += faults_of_live_steps(later, fields)
    expect(not found, "\n".join(found[:20]))
