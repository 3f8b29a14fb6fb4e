"""A step opens only once the run that finishes it has given every shared value that it has."""

import numpy as np
import pytest

import sluice
from lab import Lab, error_of, expect


@pytest.mark.parametrize("with_depth", [False, True])
def test_shared_value_of_dead_run_enters_step(lab: Lab, trigger: bool, with_depth: bool) -> None:
    client = lab.up().connect()
    arrays = [sluice.Array(name, "float64", 4, fill=0) for name in ("t", "depth")]
    arrays.append(sluice.Array("perturbation", "float64", fill=0, shared=trigger))
    layout = sluice.Declaration(arrays, consumers={"g": 1})
    same = {"depth": np.ones(4)} if with_depth else {}

    member = client.writer("s", run="member-5")
    member.put(0, same | {"perturbation": np.array(5.0)}, layout, seal=False)
    member.detach()

    def control_run() -> None:  # It has no perturbation, and so leaves that array out.
        with client.writer("s", run="control") as writer:
            if same:
                writer.put(0, same, layout, seal=False)
            writer.put(0, {"t": np.full(4, 20.0)}, layout)

    if error_of(control_run) is None:
        step = client.reader("s", "g").next()
        got = step["t"][:], step["perturbation"][...]
        expect(got[1] == 0, f"the step has the control run's {got[0]} and the member's {got[1]}")
