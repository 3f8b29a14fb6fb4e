"""`--replace` removes nothing for a step that does not fit."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import archive, steps_in
from lab.models import put


def test_replace_deletes_rows_for_refused_step(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as writer:
        put(writer, *range(8))
    archive(first).must()

    second = lab.up("--nodes", 3, name="second")
    length = 5 if trigger else 4
    layout = sluice.Declaration([sluice.Array("a", "float64", length)], consumers={"archive": 1})
    with second.connect().writer("s") as writer:
        writer.put(2, {"a": np.ones(length)}, layout)
    code = archive(second, "--replace").code
    kept = steps_in()
    wanted = [0, 1, 2] if code == 0 else list(range(8))
    expect(kept == wanted, f"it exits with {code}, and of steps 0 to 7 the store has {kept}")
