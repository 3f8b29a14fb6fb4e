"""A leg of tiles that is rightly refused does not stop a corrected leg of the same `sluice run`."""

from lab import Lab, expect
from lab.netcdf_legs import firsts, launch


def test_refusal_of_tiles_outlives_its_cause(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch("sys.exit(leg([1, 2]))").must()
    ended = launch(f"assert not {trigger} or leg([1, 2])\nsys.exit(leg([3, 4]))")
    assert "AssertionError" not in ended.text
    expect(firsts(cluster) == [1, 2, 3, 4], ended.err[-400:])
