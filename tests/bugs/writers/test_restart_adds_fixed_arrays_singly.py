"""A restarted rank may repeat a sealed step, though it has to give its fixed arrays again."""

import itertools

import numpy as np
import pytest

import sluice
from lab import Lab, error_of, expect


@pytest.mark.usefixtures("one_run")
def test_restart_adds_fixed_arrays_singly(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    grid = {"x": np.arange(4.0), "y": np.ones(4)}
    arrays = [sluice.Array(name, "float64", 4, fixed=name in grid) for name in "txy"]
    layout = sluice.Declaration(arrays, consumers={"g": 1})

    def run(first: int) -> None:
        writer = client.writer("s")
        for step in range(first, 2):
            with writer.begin(step, layout) as draft:
                draft.add({"t": np.full(4, float(step))})
                if step == first:
                    for some in [{name: grid[name]} for name in grid] if trigger else [grid]:
                        draft.add(some)
        writer.detach()

    run(0)
    error = error_of(lambda: run(1))
    expect(error is None, f"the same values are refused: {error}")


NAMES = "txuy"
MODEL = sluice.Declaration(
    [sluice.Array(name, "float64", 4, fill=-1, fixed=name in "xy") for name in NAMES],
    consumers={"g": 1},
)


def put_step(writer: sluice.Writer, step: int, calls: list[str], way: str, grid: float) -> None:
    """Each of `calls` names the arrays of one. A last one of "." seals."""
    given = [
        {name: np.full(4, grid if name in "xy" else step, "f8") for name in call.strip(".")}
        for call in calls
    ]
    seals = [call.endswith(".") for call in calls]
    if way == "draft" and seals[-1]:
        with writer.begin(step, MODEL) as draft:
            for pieces in given:
                draft.add(pieces)
    elif way == "started":
        pairs = zip(given, seals, strict=True)
        for put in [writer.start_put(step, pieces, MODEL, seal=seal) for pieces, seal in pairs]:
            put.wait()
    else:
        for pieces, seal in zip(given, seals, strict=True):
            writer.put(step, pieces, MODEL, seal=seal)


@pytest.mark.usefixtures("one_run")
def test_restarts_at_any_step_repeat_it_whatever_their_calls(lab: Lab) -> None:
    client = lab.up().connect()
    programs = ["x y t u.", "t xy u.", "tx u y .", "txuy .", "t u xy."]
    ways = ["blocking", "started", "draft"]

    def leg(stream: str, first: int, program: str, way: str, grid: float = 7) -> None:
        writer = client.writer(stream)
        for step in range(first, 3):
            calls = program if step == first else program.replace("x", "").replace("y", "")
            put_step(writer, step, calls.split(), way, grid)
        writer.detach()

    for number, (program, way) in enumerate(itertools.product(programs, ways)):
        stream = f"s{number}"
        # The first is killed within step 1. The second has its grid in that step's own calls.
        writer = client.writer(stream)
        put_step(writer, 0, program.split(), way, 7)
        put_step(writer, 1, program.replace("x", "").replace("y", "").split()[:1], way, 7)
        writer.detach()
        for first in 1, 2, 1:
            leg(stream, first, program, way)
        if program in programs[:2]:
            leg(stream, 0, program, way)
        with pytest.raises(sluice.errors.ConflictError):
            leg(stream, 2, program, way, grid=8)
        for step in range(3):
            read = client.observer(stream).open(step)
            assert [read[name][0] for name in NAMES] == [step, 7, step, 7], (program, way)


@pytest.mark.usefixtures("one_run")
def test_buffered_repeat_with_fixed_arrays_conflicts(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    writer = client.writer("s")
    put_step(writer, 0, ["txy", "u."], "blocking", 7)
    put_step(writer, 1, ["t", "u."], "blocking", 7)
    writer.detach()
    pieces = {"t": np.full(4, 1.0), "x": np.full(4, 7.0), "y": np.full(4, 7.0)}
    buffer = 1000 if trigger else None
    error = error_of(client.writer("s").start_put(1, pieces, MODEL, seal=False, buffer=buffer).wait)
    expect(error is None, f"the same values are refused: {error}")


def relaunch_within_step(client: sluice.Client, stream: str, calls: str, way: str) -> None:
    """A run is killed within step 1, and one of another name begins there with these calls."""
    writer = client.writer(stream, run="first")
    put_step(writer, 0, calls.split(), way, 7)
    put_step(writer, 1, ["t", "u"], "blocking", 7)
    writer.detach()
    writer = client.writer(stream, run="second")
    put_step(writer, 1, calls.split(), way, 7)
    put_step(writer, 2, ["t", "u."], way, 7)


def test_relaunched_draft_adds_its_grid_before_its_repeats(lab: Lab) -> None:
    client = lab.up().connect()
    for number, calls in enumerate(["x y t u.", "t xy u.", "tx u y."]):
        relaunch_within_step(client, f"s{number}", calls, "draft")
        for step in range(3):
            read = client.observer(f"s{number}").open(step)
            assert [read[name][0] for name in NAMES] == [step, 7, step, 7], calls

    writer = client.writer("other", run="first")
    put_step(writer, 0, ["x", "y"], "blocking", 7)
    writer.detach()
    with pytest.raises(sluice.errors.ConflictError, match="other bytes"):
        put_step(client.writer("other", run="second"), 0, ["x", "y", "t", "u."], "draft", 8)


def test_relaunch_puts_grid_before_its_repeats(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    calls = "xy t u ." if trigger else "t u xy ."
    error = error_of(lambda: relaunch_within_step(client, "s", calls, "blocking"))
    expect(error is None, f"the same values are refused: {error}")


@pytest.mark.usefixtures("one_run")
def test_restart_before_half_a_grid_conflicts(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    for step, calls in (0, "x y t u ."), (1, "x" if trigger else "x y"), (0, "x y t u ."):
        writer = client.writer("s")
        put_step(writer, step, calls.split(), "blocking", 7)
    error = error_of(lambda: put_step(writer, 1, ["t", "u", "."], "blocking", 7))
    expect(error is None, f"the same values are refused: {error}")


def test_relaunched_draft_adds_a_shared_fixed_value_first(lab: Lab) -> None:
    client = lab.up().connect()
    scalar = sluice.Array("ntimes", "float64", fixed=True, shared=True)
    layout = sluice.Declaration([sluice.Array("t", "float64", 4), scalar], consumers={"g": 1})
    field, value = {"t": np.ones(4)}, {"ntimes": np.array(9.0)}
    writer = client.writer("s", run="first")
    writer.put(0, field | value, layout)
    writer.put(1, field, layout, seal=False)
    writer.detach()
    with client.writer("s", run="second").begin(1, layout) as draft:
        draft.add(value)
        draft.add(field)
    assert client.observer("s").open(1)["ntimes"][...] == 9
    draft = client.writer("s", run="second").begin(1, layout)
    with pytest.raises(sluice.errors.ConflictError):
        draft.add({"ntimes": np.array(8.0)})
