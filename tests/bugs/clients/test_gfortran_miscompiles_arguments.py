"""gfortran gets two kinds of argument wrong before Sluice sees them, so a put is wrong too.

The program reads the same wrong values without Sluice, and passes a sound description of those.
A third kind, the initialised pointer, is refused (tests/bindings/fortran/null_lists.f90), unless
the program's own wrapper has already taken it for an absent argument.
"""

from pathlib import Path

import pytest

from lab import Lab, expect, open_bug, run


@open_bug("gfortran_miscompiles_arguments")
@pytest.mark.parametrize("way", ["section", "class", "wrapper"])
def test_gfortran_miscompiles_arguments(lab: Lab, trigger: bool, way: str) -> None:
    model, cluster = lab.compile(Path(__file__).with_name("miscompiled.f90")), lab.up()
    own = [*map(float, run(model, way if trigger else "plain").must().text.split())]
    got = cluster.connect().observer("s").open(0)["a"][:].tolist()
    assert got == [0, *own] or (way == "wrapper" and got == [*own, 0])
    expect(got == [0, 1, 2], got)
