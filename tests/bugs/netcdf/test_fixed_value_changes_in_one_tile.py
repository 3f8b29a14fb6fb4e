"""A next leg of tiles whose fixed values have changed in only one tile.

The depth is mended in tile 1, and the model creates its files again, with later times. Readers
should get a `rewound` that discards nothing, and the stream should go on. It does if tile 1 comes
first. If tile 0 does, the launch fails with "other values in its fixed arrays than the stream has".
Tiles that start together come in no fixed order.

Cause: `Outlet::Decide` (bindings/netcdf/layer/outlet.cpp) asks `HasFixed` only of the tile that
decides for all, and `Outlet::DecideOnce` takes that decision as it is.

Rule: no tile knows the others' fixed values, so every leg of tiles in a stream that has steps
should begin a new attempt, or else any tile that differs must be able to begin one.
"""

from lab import Lab, expect, open_bug
from lab.netcdf_models import firsts, in_stream, launch

LEG = """
def go(number):
    with tile(number, depth={depths}[number]) as file:
        for record, time in enumerate({times}):
            write(file, record, time)
sys.exit(in_turn(lambda: go({first}), lambda: go(1 - {first})))
"""


@open_bug("fixed_value_changes_in_one_tile")
def test_fixed_value_changes_in_one_tile(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch(LEG.format(depths=[5, 5], times=[1, 2], first=0)).must()
    ended = launch(LEG.format(depths=[5, 7], times=[3, 4], first=0 if trigger else 1))
    expect(ended.code == 0, ended)
    assert firsts(in_stream(cluster)) == [1, 2, 3, 4]
    assert [depth[-1] for depth in in_stream(cluster, "depth")] == [5, 5, 7, 7]
