"""A model whose every value is known, the processes of an archive, and what that should hold."""

import subprocess
import warnings
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import xarray
from numpy.typing import NDArray

import sluice
from lab import PATIENCE, SLUICE, Cluster, Lab, wait_until

Fields = dict[str, NDArray[Any]]

# `big` has two tiles, which stick out, and seven rows in a chunk. `rare` is in every third step.
SHAPES = {"big": (1025, 2101), "small": (3, 50), "rare": (40,), "time": ()}
SMALL = {name: shape for name, shape in SHAPES.items() if name != "big"}


def values(shape: tuple[int, ...], step: int, attempt: int) -> NDArray[np.float32]:
    """Sums of these are exact. The first element names the step and the attempt."""
    field = np.random.default_rng([step, attempt]).integers(0, 4096, shape).astype(np.float32)
    field.flat[0] = step + 1000 * attempt
    return field


class Model:
    """Puts steps, and remembers which attempt's count."""

    def __init__(
        self, cluster: Cluster, shapes: Mapping[str, tuple[int, ...]] = SMALL, **declared: Any
    ) -> None:
        self.shapes = shapes
        self.declared: dict[str, Any] = {"consumers": {"archive": 1}} | declared
        self.history: dict[int, int] = {}
        self.attempt = 0
        self.move_to(cluster)

    def move_to(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.client = cluster.connect()
        self.writer = self.client.writer("s")

    def fields(self, step: int, attempt: int) -> Fields:
        due = {name for name in self.shapes if name != "rare" or step % 3 == 1}
        return {name: values(self.shapes[name], step, attempt) for name in sorted(due)}

    def put(self, *steps: int) -> None:
        for step in steps:
            fields = self.fields(step, self.attempt)
            arrays = [sluice.Array(name, "float32", each.shape) for name, each in fields.items()]
            self.send(step, arrays, fields)
            self.history[step] = self.attempt

    def send(self, step: int, arrays: list[sluice.Array], fields: Fields) -> None:
        self.writer.put(step, fields, sluice.Declaration(arrays, **self.declared))

    def restart(self, first: int) -> None:
        self.cluster.sluice("rewind", "s", first).must()
        self.forget(first)
        self.writer = self.client.writer("s")

    def forget(self, first: int) -> None:
        self.attempt += 1
        self.history = {step: put_in for step, put_in in self.history.items() if step < first}

    def await_release(self, group: str | None = None) -> None:
        def is_held() -> bool:
            if group is None:
                return bool(self.client.observer("s").steps())
            steps = self.client.status().buffers
            return any(each.name == group for step in steps for each in step.lagging)

        wait_until(lambda: not is_held(), "the archive to release every step")

    def check(self, folder: Path | str = "out") -> None:
        store = opened(folder)
        assert list(store.step.values) == sorted(self.history)
        for name, shape in self.shapes.items():
            rows = [self.fields(*each).get(name) for each in sorted(self.history.items())]
            if all(row is None for row in rows):
                assert name not in store
                continue
            wanted = [np.full(shape, np.nan) if row is None else row for row in rows]
            np.testing.assert_array_equal(store[name].values, wanted, name)

    def check_periods(
        self,
        periods: Sequence[Sequence[int]],
        folder: Path | str = "out",
        masked: Sequence[int] = (),
    ) -> None:
        """For an archive of means, minima and maxima. `masked` are the numbers of rows."""
        store = opened(folder).load()
        assert list(store.step.values) == [period[0] for period in periods]
        counts = [0 if row in masked else len(period) for row, period in enumerate(periods)]
        assert list(store.step_count.values) == counts
        for row, period in enumerate(periods):
            steps = [self.fields(step, self.history[step]) for step in period]
            for name in self.shapes:
                had = np.array([step[name] for step in steps if name in step], np.float64)
                count = 0 if row in masked else len(had)
                assert store.get(f"{name}_step_count", store.step_count)[row] == count
                had = had if name == "time" else had[:count]
                for suffix, reduce in ("", "mean"), ("_min", "min"), ("_max", "max"):
                    wanted = np.float32(getattr(had, reduce)(axis=0) if len(had) else np.nan)
                    np.testing.assert_array_equal(store[name + suffix][row], wanted, name + suffix)

    def periods(self, length: int) -> list[list[int]]:
        numbers = sorted({step // length for step in self.history})
        return [[step for step in sorted(self.history) if step // length == n] for n in numbers]


class DatedModel(Model):
    """It also has a true time, a text, a grid, and a fixed number that each attempt changes.

    Each attempt also counts its time from another date.
    """

    GRID = np.arange(6.0).reshape(2, 3)
    hours = 1  # Of a step.
    has_bounds = False
    gave_grid: sluice.Writer | None = None

    def send(self, step: int, arrays: list[sluice.Array], fields: Fields) -> None:
        day = 1 + self.attempt % 3
        start = self.hours * step - 24.0 * (day - 1)
        bounds = {"bounds": "ends"} if self.has_bounds else {}
        described = [
            sluice.Array("clock", "float64", units=f"hours since 2000-01-{day}", attrs=bounds),
            sluice.Array("label", "text", 12, dims="letters"),
            sluice.Array("grid", "float64", self.GRID.shape, dims=("y", "x"), fixed=True),
            sluice.Array("leg", "int32", fixed=True),
        ]
        more = {
            "clock": np.array(start),
            "label": np.array(f"{step} of {self.attempt}"),
        }
        if self.has_bounds:
            described.append(sluice.Array("ends", "float64", 2, dims="two"))
            more["ends"] = np.array([start, start + self.hours])
        if self.gave_grid is not self.writer:
            more |= {"grid": self.GRID, "leg": np.array(self.attempt, np.int32)}
            self.gave_grid = self.writer
        super().send(step, [*arrays, *described], fields | more)

    def check_more(self, store: xarray.Dataset) -> None:
        """A row has the text and the fixed values of its first step."""
        assert store.step.dims == ("clock",)
        hours = (store.clock - np.datetime64("2000-01-01")) / np.timedelta64(1, "h")
        middles = store.step + (store.get("step_count", 1) - 1) / 2
        np.testing.assert_array_equal(hours, self.hours * middles)
        np.testing.assert_array_equal(store.grid, self.GRID)
        names = [str(name) for name in store.variables if str(name).startswith("leg_from_")]
        legs = {int(name.removeprefix("leg_from_")): name for name in names} | {0: "leg"}
        for step, label in zip(store.step.values, store.label.values, strict=True):
            assert label.decode() == f"{step} of {self.history[step]}"
            assert store[legs[max(n for n in legs if n <= step)]] == self.history[step]


def reducing(period: object) -> list[object]:
    return ["--mean", period, "--min", period, "--max", period]


def opened(folder: Path | str = "out") -> xarray.Dataset:
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        store: xarray.Dataset = xarray.open_zarr(folder, chunks=None)
        return store


class Archiver:
    """All parts of one `sluice archive`."""

    def __init__(self, lab: Lab, *options: object, parts: int = 1, to: Path | str = "out") -> None:
        self.lab = lab
        self.command = [SLUICE, "archive", "s", "--to", to, "--threads", 3, *options]
        self.count = parts
        self.log = lab.folder / "archive.log"
        self.parts = [self.start(part) for part in range(parts)]

    def start(self, part: int) -> "subprocess.Popen[bytes]":
        with self.log.open("ab") as log:
            words = [*self.command, "--part", f"{part}/{self.count}"]
            return self.lab.spawn(*words, stdout=log, stderr=log)

    def kill(self, *parts: int) -> None:
        for part in parts or range(self.count):
            assert self.parts[part].poll() is None, self.said()
            self.parts[part].kill()
            self.parts[part].wait()

    def revive(self, part: int) -> None:
        self.kill(part)
        self.parts[part] = self.start(part)

    def said(self) -> str:
        return self.log.read_text()

    def finish(self, code: int = 0) -> None:
        assert [part.wait(PATIENCE) for part in self.parts] == [code] * self.count, self.said()
