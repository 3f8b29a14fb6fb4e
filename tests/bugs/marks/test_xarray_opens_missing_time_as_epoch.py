"""In an export or an archive that xarray opens, a missing time is never shown as a date.

Where NumPy's dates cannot hold the times, a current xarray gives the date that the units count
from, and Debian's raises.
"""

import json
import sys
from typing import Any

import numpy as np
import pytest

import sluice
from lab import BUILD, Cluster, Lab, expect, run
from lab.archives import archive

CURRENT = BUILD / "deps/zarr3/bin/python"
SHOW = """
import json, sys, xarray
store = xarray.open_zarr(sys.argv[1], consolidated=False, chunks=None).load()
print(json.dumps({
    name: {"is_date": each.dtype.kind in "MO", "missing": each.isnull().values.ravel().tolist(),
           "units": each.attrs.get("units"), "first": str(each.values.ravel()[0])}
    for name, each in store.variables.items()
}))
"""
DAYS = "days since 2000-01-01"


def shown(folder: str) -> dict[str, Any]:
    """By both releases of xarray, if the current one has cftime."""
    found: dict[str, Any] = json.loads(run(sys.executable, "-c", SHOW, folder).must().text)
    if CURRENT.exists() and run(CURRENT, "-c", "import cftime").code == 0:
        assert json.loads(run(CURRENT, "-c", SHOW, folder).must().text) == found
    return found


def saved(cluster: Cluster, how: str) -> str:
    (archive(cluster) if how == "archive" else cluster.sluice("export", "--to", "out")).must()
    return "out" if how == "archive" else "out/s/0"


def times(name: str, units: str = DAYS, dtype: str = "f8", **attrs: Any) -> sluice.Array:
    return sluice.Array(name, dtype, 2, dims="place", units=units, attrs=attrs)


@pytest.mark.parametrize("how", ["export", "archive"])
def test_xarray_opens_missing_time_as_epoch(lab: Lab, trigger: bool, how: str) -> None:
    nan = float("nan")
    cases: list[tuple[sluice.Array, list[float]]] = [
        (times("hole", calendar="360_day"), [45]),
        (times("marked", calendar="noleap", _FillValue=-9.0), [45, -9]),
        (times("nan", calendar="julian"), [45, nan]),
        (times("integers", dtype="i4", calendar="360_day"), [45]),
        (times("early", "days since 0001-01-01"), [45, nan]),
        (times("late"), [200_000, nan]),
        (times("bounds", ""), [45, nan]),
    ]
    cases = [(array, values if trigger else [values[0], 46]) for array, values in cases]
    numbers = [array.name for array, _ in cases]
    cases += [(times("whole", calendar="360_day", bounds="bounds"), [45, 46])]
    cases += [(times("usual"), [45, nan])]
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as model:
        layout = sluice.Declaration([array for array, _ in cases])
        model.put(0, {array.name: np.array(values, array.dtype) for array, values in cases}, layout)

    folder = saved(cluster, how)
    opens = run(sys.executable, "-c", SHOW, folder)
    expect(opens.code == 0, opens)
    store = shown(folder)
    for name in numbers:
        expect(store[name]["missing"] == [False, trigger], f"{name} is {store[name]}")
        assert store[name]["is_date"] != trigger
    if trigger:
        assert (store["hole"]["units"], store["hole"]["first"]) == ("days after 2000-01-01", "45.0")
    assert store["whole"]["is_date"]
    assert (store["usual"]["is_date"], store["usual"]["missing"]) == (True, [False, True])


@pytest.mark.parametrize(
    ("steps", "options", "missing"),
    [
        ([0, 1, 2], [], [False, False, False, True]),
        ([1, 2, 3], [], [True, False, False, False]),
        ([0, 1], ["--mean", 2], [False, True]),
        ([1, 3], ["--mean", 2], [False, False]),
    ],
    ids=["goes", "comes", "period_lacks_it", "each_period_has_it"],
)
def test_archived_rows_that_lack_a_time(
    lab: Lab, steps: list[int], options: list[object], missing: list[bool]
) -> None:
    cluster = lab.up("--nodes", 3)
    field = sluice.Array("a", "f8", 2)
    time = sluice.Array("t", "f8", (), units=DAYS, attrs={"calendar": "360_day"})
    with cluster.connect().writer("s") as model:
        for step in range(4):
            values = {"a": np.zeros(2)} | ({"t": np.array(1.0 + step)} if step in steps else {})
            model.put(step, values, sluice.Declaration([field, time][: len(values)]))
    archive(cluster, *options).must()

    found = shown("out")["t"]
    expect((found["missing"], found["is_date"]) == (missing, not any(missing)), found)
