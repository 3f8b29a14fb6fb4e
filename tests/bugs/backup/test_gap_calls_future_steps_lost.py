"""Only what is proven gone, or in doubt after a salvage, is `data_lost`.

An import's gap becomes a `Loss`, and `WasLost` takes every unused number below its `resumed_at` for
lost, although `Stream::gaps` lists the lost ones. After a close, that is every number.
"""

import shutil

from lab import KIB, Lab, expect, noise


def test_gap_calls_future_steps_lost(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="first")
    for number in range(2):
        first.put(number, noise(KIB, number))
    first.sluice("close", "s").must()
    first.sluice("export", "--to", "saved").must()
    if trigger:
        shutil.rmtree("saved/s/1")
    second = lab.up(name="second")
    assert second.sluice("import", "--from", "saved", "--skip-gaps").code == 6 * trigger

    with second.connect().writer("s"):
        got = second.get(2, wait=1)
    expect(got.code != 6, f"step 2 has yet to be put, but: {got.err}")
