"""Means by the calendar are those that CDO computes from the model's own file.

$SLUICE_ARCHIVE_SEED draws other runs.
"""

import os
import random
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import cftime
import netCDF4
import numpy as np
import pytest
from following import Archiver

import sluice
from lab import Cluster, Lab, wait_until
from lab.archives import archive, opened, start_archive
from lab.netcdf_files import cdo, convert, loaded, raw

SEED = int(os.environ.get("SLUICE_ARCHIVE_SEED", "0"))
HOURS = "hours since 2000-01-01"
MARK = -99.0
# A period's name in CDO, and about the hours of a step.
SPANS = {"day": ("day", 7), "month": ("mon", 190), "year": ("year", 2100)}
STATISTICS = {"mean": "a", "sum": "a_sum", "min": "a_min", "max": "a_max"}


def all_of(span: object) -> list[object]:
    return [word for name in STATISTICS for word in (f"--{name}", span)]


def put(
    model: sluice.Writer,
    step: int,
    time: float,
    values: Any = 0,
    *,
    ends: Sequence[float] = (),
    units: str = HOURS,
    dtype: str = "float64",
    groups: Sequence[str] = ("archive",),
    field: sluice.Array | None = None,
    **attrs: Any,
) -> None:
    field = field or sluice.Array("a", "float32", np.size(values), dims="x", fill=MARK)
    attrs |= {"bounds": "ends"} if ends else {}
    arrays = [sluice.Array("time", dtype, units=units, attrs=attrs), field]
    due = {"time": np.array(time, dtype), "a": np.array(values, field.dtype).reshape(field.shape)}
    if ends:
        arrays.append(sluice.Array("ends", dtype, 2, dims="two"))
        due["ends"] = np.array(ends, dtype)
    model.put(step, due, sluice.Declaration(arrays, consumers=dict.fromkeys(groups, 1)))


def own_file(calendar: str, units: str, times: Any, values: Any) -> None:
    with netCDF4.Dataset("own.nc", "w") as file:
        file.createDimension("time", None)
        file.createDimension("x", len(values[0]))
        file.createVariable("time", "f8", "time").setncatts({"units": units, "calendar": calendar})
        file.createVariable("a", "f4", ("time", "x"), fill_value=MARK)[:] = values
        file["time"][:] = times


def run_with_restarts(
    lab: Lab, cluster: Cluster, draw: random.Random, calendar: str, span: str
) -> tuple[str, list[float], list[Any]]:
    """Each leg counts from a date and in a unit of its own. Gives what counts in the end."""
    first = f"hours since {draw.choice([1, 1582, 1899, 1999])}-{draw.choice([2, 9, 12])}-26"
    has_bounds, length = draw.random() < 0.5, SPANS[span][1]
    values: list[Any] = []
    units = first
    for leg in range(4):
        archiver = start_archive(lab, *all_of(span), "--skip-missing")
        model = cluster.connect().writer("s")
        for step in range(len(values), len(values) + draw.randint(6, 9)):
            values.append([draw.choice([MARK, *draw.sample(range(999), k)]) for k in (0, 1, 9)])
            dates = cftime.num2date(length * (step + np.array([0, 0.5, 1])), first, calendar)
            start, time, end = cftime.date2num(dates, units, calendar)
            ends = [start, end] if has_bounds else []
            put(model, step, time, values[-1], ends=ends, units=units, calendar=calendar)
        if leg == 3:
            model.close()
            assert archiver.wait() == 0
            break
        if leg == 0 or draw.random() < 0.7:
            wait_until(lambda: not cluster.steps(), "the archive to catch up")
        archiver.kill()
        archiver.wait()
        del values[len(values) - draw.randrange(6) :]
        cluster.sluice("rewind", "s", len(values)).must()
        units = f"{draw.choice(['days', 'seconds', 'min'])} since {dates[0].isoformat()}"
    return first, [length * (step + 0.5) for step in range(len(values))], values


CALENDARS = ["standard", "proleptic_gregorian", "julian", "noleap", "all_leap", "360_day"]


@pytest.mark.filterwarnings("ignore::cftime.CFWarning")
@pytest.mark.parametrize("case", range(6 * SEED, 6 * SEED + 6))
def test_restarted_runs_agree_with_cdo(lab: Lab, case: int) -> None:
    calendar, span = CALENDARS[case % 6], list(SPANS)[(case + SEED) % 3]
    cluster = lab.up("--nodes", 3)
    units, times, values = run_with_restarts(lab, cluster, random.Random(case), calendar, span)
    convert().must()
    file = loaded(decode_times=False)
    assert file.time.units == units

    places = slice({"year": 1, "month": 2, "day": 3}[span])
    periods = [date.timetuple()[places] for date in cftime.num2date(times, units, calendar)]
    assert file.step_count.values.tolist() == [periods.count(each) for each in sorted(set(periods))]
    reach = SPANS[span][1] / 2 if "ends" in file else 0
    within = np.split(times, np.cumsum(file.step_count.values)[:-1])
    wanted = [[each[0] - reach, each[-1] + reach] for each in within]
    np.testing.assert_allclose(file[file.time.bounds], wanted, atol=1e-6)
    np.testing.assert_allclose(file.time, [each.mean() for each in within], atol=1e-6)

    # CDO has no Julian calendar, so it gets the same days in one that has all their dates.
    if calendar == "julian":
        dates = cftime.num2date(times, units, calendar)
        units, calendar = "hours since 1-1-1", "all_leap"
        same = [cftime.DatetimeAllLeap(*date.timetuple()[:6]) for date in dates]
        times = cftime.date2num(same, units, calendar)
    own_file(calendar, units, times, values)
    for statistic, name in STATISTICS.items():
        cdo(SPANS[span][0] + statistic, "own.nc", "cdo.nc")
        np.testing.assert_array_equal(file[name], loaded("cdo.nc", decode_times=False).a, name)
        assert file[name].cell_methods.startswith(f"time: {statistic}")


def test_means_weigh_by_the_bounds(lab: Lab) -> None:
    """The months are stamped with their ends, and an instant comes first, as in CESM."""
    cluster = lab.up("--nodes", 3)
    attrs = {"cell_methods": "area: time: mean", "scale_factor": 0.5, "add_offset": 10.0}
    field = sluice.Array("a", "int16", 2, dims="x", fill=-1, attrs=attrs)
    lengths = np.array([0, 31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31])
    ends = np.cumsum(lengths)
    archiver = Archiver(lab, *all_of("year"), parts=2)
    with cluster.connect().writer("s") as model:
        for step, (length, end) in enumerate(zip(lengths, ends, strict=True)):
            said: Any = {"units": "days since 1-1-1", "calendar": "noleap", "field": field}
            put(model, step, end, [step, step - 1], ends=[end - length, end], **said)
        wait_until(lambda: not cluster.steps(), "the archive to catch up")
        store = opened(decode_times=False)  # The bounds show that the year is over.
    archiver.finish()
    decoded = np.arange(13) / 2 + 10
    assert store.ends.values.tolist() == [[0, 365]]
    np.testing.assert_allclose(store.a, [[np.average(decoded, weights=lengths), np.nan]], 1e-14)
    np.testing.assert_array_equal(store.a_sum, [[decoded.sum(), np.nan]])
    assert store.a.cell_methods == "area: time: mean"
    assert store.a_max.cell_methods == "area: mean time: maximum (of the mean in each step)"


@pytest.mark.parametrize(
    ("units", "attrs", "times", "days"),
    [
        ("d since 1582-10-4", {}, [0.5, 1.5], ["1582-10-04", "1582-10-15"]),
        ("days since 20000228", {}, [1 - 1e-12, 2], ["2000-02-29", "2000-03-01"]),
        ("Hours since 2000-1-1T0:0:0.5-06:00", {}, [17, 18], ["2000-01-01", "2000-01-02"]),
        ("s since 2016-12-31 Z", {"calendar": "utc"}, [86400, 86401], ["2016-12-31", "2017-01-01"]),
        ("months since 0", {"calendar": "360_day"}, [-0.5, 12e6], ["-001-12-16", "1000000-01-01"]),
        ("hours since 2000-01-01 2300", {}, [0.5, 1], ["2000-01-01", "2000-01-02"]),
        ("min since 200002T233000Z", {}, [29, 30], ["2000-02-01", "2000-02-02"]),
        ("days since 1-1-1", {"month_lengths": [34] * 12}, [33, 34], ["0001-01-34", "0001-02-01"]),
    ],
)
def test_dates_as_cf_has_them(
    lab: Lab, units: str, attrs: dict[str, Any], times: list[float], days: list[str]
) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as model:
        for step, time in enumerate(times):
            put(model, step, time, units=units, **attrs)
    archive(cluster, "--mean", "day").must()
    convert("--per", "day").must()
    assert [raw(f"out_{day}.nc", "step") for day in days] == [[0], [1]]


@pytest.mark.parametrize(
    ("first", "second", "cause"),
    [
        ({}, {"time": 0}, "not after step 0"),
        ({}, {"time": np.nan}, "'time' is missing"),
        ({}, {"calendar": "noleap"}, "changed its calendar"),
        ({}, {"units": "months since 2000-01-01"}, "no fixed length"),
        ({}, {"units": "hours since 2000-01-01 99:99"}, "are not like"),
        ({"ends": [0, 1]}, {}, "other bounds"),
        ({"ends": [0, 2]}, {"ends": [0, 3]}, "bounds are not after"),
        ({"dtype": "int32"}, {"dtype": "int32", "units": "min since 2000-1-2"}, "cannot hold"),
    ],
)
def test_step_that_cannot_be_dated_is_kept(
    lab: Lab, first: dict[str, Any], second: dict[str, Any], cause: str
) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as model:
        for step, said in enumerate([first, second]):
            given: dict[str, Any] = {"time": step + 1, **said}
            put(model, step, **given)
    refused = archive(cluster, "--mean", "month")
    assert (refused.code, cluster.steps()) == (1, [1])
    assert cause in refused.err
    assert opened().step_count.values.tolist() == [1]


def test_lost_sums_mask_only_their_day(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    for steps in range(7), range(5, 9):
        cluster.sluice("rewind", "s", steps[0]).must()
        with cluster.connect().writer("s") as model:
            for step in steps:
                put(model, step, 8 * step, step)
        archive(cluster, "--mean", "day", "--restart-points", 0).must()
    np.testing.assert_array_equal(opened().a[:, 0], [1, np.nan, 7])
    assert "--mean day" in archive(cluster, "--mean", "month").err
    cluster.sluice("rewind", "s", 0).must()
    cluster.connect().writer("s").close()
    archive(cluster, "--mean", "day")
    assert not Path("out/time_bnds").exists()


def test_archive_of_steps_keeps_its_first_units(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as model:
        put(model, 0, 12, ends=[0, 24], dtype="int64")
        put(model, 1, 720, ends=[0, 1440], dtype="int64", units="minutes since 2000-01-02")
    archive(cluster).must()
    store = opened(decode_times=False)
    assert (store.time.units, store.time.values.tolist()) == (HOURS, [12, 36])
    assert store.ends.values.tolist() == [[0, 24], [24, 48]]


def test_bounds_that_name_only_their_unit_count_from_the_times_date(lab: Lab) -> None:
    """FMS writes them so."""
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as model:
        for step, (day, end) in enumerate([(30, 1), (30, 2), (31, 2)]):
            time = sluice.Array(
                "time", "float64", units=f"days since 2000-01-{day}", attrs={"bounds": "ends"}
            )
            arrays = [time, sluice.Array("ends", "float64", 2, dims="two", units="days")]
            due = {"time": np.array(end - 0.5), "ends": np.array([end - 1.0, end])}
            model.put(step, due, sluice.Declaration(arrays, consumers={"archive": 1}))
    archive(cluster, "--mean", "month").must()
    convert("--per", "month").must()
    assert [raw(f"out_2000-0{month}.nc", "ends") for month in (1, 2)] == [[[0, 2]], [[2, 3]]]


def test_climatology_gains_no_bounds(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as model:
        put(model, 0, 12, [0, 9000], climatology="a", field=sluice.Array("a", "float64", 2))
    archive(cluster, "--mean", "day").must()
    assert opened(decode_times=False).time.attrs.keys() & {"bounds", "climatology"} == {
        "climatology"
    }
