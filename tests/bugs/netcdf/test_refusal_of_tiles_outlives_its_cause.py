"""A leg of tiles is rightly refused, and so is every corrected leg of the same `sluice run`.

The script first starts the model from a checkpoint that is too early, and then from the right one.

Cause: `Outlet::DecisionOfLeg` in bindings/netcdf/layer/outlet.cpp publishes a failure as the word
of the first tile, and a later leg that has put as many records reads the same word.

Rule: a shared decision is a success or is absent.
"""

from lab import Lab, expect, open_bug
from lab.netcdf_legs import firsts, launch


@open_bug("refusal_of_tiles_outlives_its_cause")
def test_refusal_of_tiles_outlives_its_cause(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch("sys.exit(leg([1, 2]))").must()
    ended = launch(f"assert not {trigger} or leg([1, 2])\nsys.exit(leg([3, 4]))")
    assert "AssertionError" not in ended.text
    expect(firsts(cluster) == [1, 2, 3, 4], ended.err[-400:])
