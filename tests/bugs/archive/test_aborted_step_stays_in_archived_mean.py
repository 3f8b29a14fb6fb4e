"""A mean that has taken in an aborted step is masked, and the store names the step."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import opened


def test_aborted_step_stays_in_archived_mean(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    layout = sluice.Declaration(
        [sluice.Array("a", "float64", 2)], consumers={"archive": 1, "maps": 1}
    )
    archive = ("archive", "s", "--to", "out", "--threads", 2, "--mean", 4)

    def put(values: dict[int, float]) -> None:
        with cluster.connect().writer("s") as model:
            for step, value in values.items():
                model.put(step, {"a": np.full(2, value)}, layout)

    put({0: 1.0, 1: 1e9})
    if trigger:
        cluster.sluice(*archive).must()
    cluster.sluice("abort", "s", 1).must()
    put({2: 1.0, 3: 1.0})
    done = cluster.sluice(*archive)

    store = opened()
    got = store.attrs.get("sluice_aborted_steps"), store.step_count.item(), "abort" in done.text
    expect(got == (([1], 0, True) if trigger else (None, 3, False)), f"{got} after {done}")
    expect(store.a.isnull().all() if trigger else (store.a == 1).all(), store.a.values)

    cluster.sluice("rewind", "s", 1).must()
    put({1: 1.0, 2: 1.0, 3: 1.0})
    cluster.sluice(*archive).must()
    assert (opened().attrs, opened().a.values.tolist()) == ({}, [[1, 1]])
