"""A rewind that `import --restore` has undone does not void the export in the next job."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import archive, steps_in
from lab.models import put


def test_undone_rewind_still_voids_export(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as model:
        put(model, *range(3))
    archive(first).must()
    seed = sluice.Declaration([sluice.Array("seed", "int64", 1)], consumers={"archive": 1})
    with first.connect().writer("s") as model:
        put(model, 3, 4)
        model.put(5, {"seed": np.array([2**60])}, seed)  # The next job's archive stops here.
        put(model, 6, 7)
    first.sluice("export", "--to", "saved").must()

    second = lab.up("--nodes", 3, name="second")
    second.sluice("import", "--from", "saved", "--keep-open").must()
    if trigger:
        second.sluice("rewind", "s", 3).must()
        second.sluice("import", "--from", "saved", "--restore").must()
    assert "--exact-integers" in archive(second).err
    assert steps_in() == list(range(5))

    again = lab.up("--nodes", 3, name="again")
    again.sluice("import", "--from", "saved", "--keep-open").must()
    again.sluice("rewind", "s", 8).must()
    with again.connect().writer("s") as model:
        put(model, 8, 9)
    done = archive(again, "--exact-integers")
    expect(
        {*steps_in(), *again.steps()} == set(range(10)),
        f"the store has steps {steps_in()}, after {done}",
    )
