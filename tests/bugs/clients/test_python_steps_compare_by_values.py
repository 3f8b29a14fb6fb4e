"""Python's steps compare by their values, so `kept.remove(step)` drops another step, which is then
never released.

Trigger: a reader keeps a list of open steps, and uses `remove`, `index` or `in`. With equal scalars
the wrong step matches. With larger arrays the comparison reads both steps whole, and raises
ValueError. A step without arrays is also false, and none hashes.
Cause: `Step` in bindings/python/sluice/_step.py inherits `==` and truth from Mapping.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug


@open_bug("python_steps_compare_by_values")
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
