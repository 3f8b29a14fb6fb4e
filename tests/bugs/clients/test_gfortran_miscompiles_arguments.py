"""gfortran 12 gets three kinds of argument wrong before Sluice sees them, so a put is wrong too.

Cause: the compiler. The program reads the same wrong values without Sluice, and what it passes is
a sound description of those. An initialised pointer is null, which means an absent argument.
"""

from pathlib import Path

from lab import Lab, expect, open_bug, run


@open_bug("gfortran_miscompiles_arguments")
def test_gfortran_miscompiles_arguments(lab: Lab, trigger: bool) -> None:
    model, got = lab.compile(Path(__file__).with_name("miscompiled.f90")), {}
    for way in ["section", "class", "start"] if trigger else ["plain"]:
        cluster = lab.up(name=way)
        *own, start = map(float, run(model, way).must().text.split())
        got[way] = cluster.connect().observer("s").open(0)["a"][:].tolist()
        assert got[way] == ([0, *own] if start == 2 else [*own, 0]), way
    expect(all(each == [0, 1, 2] for each in got.values()), got)
