"""Python's steps are equal only if they are the same step."""

import numpy as np

import sluice
from lab import Lab, expect


def test_python_steps_compare_by_values(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    layout = sluice.Declaration([sluice.Array("converged", "int32", ())], consumers={"g": 1})
    with client.writer("s") as model:
        for step in range(2):
            model.put(step, {"converged": np.int32(1 if trigger else step)}, layout)

    reader = client.reader("s", "g")
    kept = [reader.open(0), reader.open(1)]
    kept.remove(kept[1])
    expect(kept[0].number == 0, "removing step 1 from a list removed step 0")
