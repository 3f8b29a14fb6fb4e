"""A folder that 0.5.0 left in the middle of a period goes on by today's rules."""

from functools import partial

import numpy as np
import pytest

import sluice
from lab import Lab, expect, run
from lab.archives import archive, opened
from lab.cluster import Cluster
from lab.releases import program_of

NAN = np.nan


def put(steps: range, cluster: Cluster) -> None:
    arrays = [
        sluice.Array("time", "float64", units="hours since 2000-01-01", attrs={"bounds": "ends"}),
        sluice.Array("ends", "float64", 2, dims="nv"),
        sluice.Array("z", "float64", attrs={"bounds": "tidal"}),
        sluice.Array("tidal", "float64", 2, dims="nv"),
        sluice.Array("y", "float64", attrs={"bounds": "fixed"}),
        sluice.Array("fixed", "float64", 2, dims="nv"),
        sluice.Array("ice", "int8", 2, dims="x", attrs={"valid_range": [0, 250]}),
    ]
    with cluster.connect().writer("s") as model:
        for step in steps:
            tide = 2.0 if step % 2 else -2.0
            values = {
                "time": np.array(step + 0.5),
                "ends": np.array([step, step + 1.0]),
                "z": np.array(5 + tide),
                "tidal": np.array([tide, 10 + tide]),
                "y": np.array(2.0),
                "fixed": np.array([1.0, 3.0]),
                "ice": np.array([10, 200], np.uint8).view(np.int8),
            }
            model.put(step, values, sluice.Declaration(arrays, consumers={"archive": 1}))


def go_on(lab: Lab, *options: object) -> None:
    old = lab.up("--nodes", 3, name="old", program=program_of("0.5.0"))
    old.call(partial(put, range(6)))
    archive(old, *options).must()
    new = lab.up("--nodes", 3, name="new")
    for steps in range(6, 7), range(7, 10), range(10, 12):
        put(steps, new)
        archive(new, *options).must()
    refusal = run(program_of("0.5.0"), "prune", "--from", "out")
    assert "later release" in refusal.err


@pytest.mark.parametrize("more", [[], ["--max", 4]])
def test_means_of_0_5_0_go_on(lab: Lab, more: list[object]) -> None:
    go_on(lab, "--mean", 4, *more)
    store = opened(decode_times=False)
    assert store.ends.values.tolist() == [[0, 4], [4, 8], [8, 12]]
    assert store[store.y.bounds].values.tolist() == [[1, 3]] * 3
    np.testing.assert_array_equal(store.tidal[1:], [[NAN, NAN], [0.0, 10.0]])
    for name in {"ice", "ice_max"} & set(store):
        np.testing.assert_array_equal(store[name], [[10.0, NAN], [10.0, NAN], [10.0, 200.0]])


def test_steps_of_0_5_0_go_on_and_gain_their_time(lab: Lab) -> None:
    go_on(lab, "--arrays", "ice")
    store = opened(decode_times=False)
    assert store.ice.values.tolist() == [[10, -56]] * 12
    expect(store.time.values[6:].tolist() == [*np.arange(6.5, 12)], store)


def test_gained_time_covers_half_a_period(lab: Lab) -> None:
    """The first two steps of the second mean came with no time."""
    go_on(lab, "--arrays", "ice", "--mean", 4)
    store = opened(decode_times=False)
    np.testing.assert_array_equal(store.time, [NAN, NAN, 10])
    np.testing.assert_array_equal(store.ends, [[NAN, NAN], [NAN, NAN], [8.0, 12.0]])
