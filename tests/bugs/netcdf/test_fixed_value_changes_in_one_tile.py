"""A next leg of tiles goes on if fixed values have changed in one tile, whichever comes first."""

from lab import Lab, expect, open_bug
from lab.netcdf_models import firsts, in_stream, launch, stream_of

LEG = """
def go(number):
    with tile(number, depth={depths}[number]) as file:
        for record, time in enumerate({times}):
            write(file, record, time)
sys.exit(in_turn(lambda: go({first}), lambda: go(1 - {first})))
"""


def test_fixed_value_changes_in_one_tile(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch(LEG.format(depths=[5, 5], times=[1, 2], first=0)).must()
    ended = launch(LEG.format(depths=[5, 7], times=[3, 4], first=0 if trigger else 1))
    expect(ended.code == 0, ended)
    assert firsts(in_stream(cluster)) == [1, 2, 3, 4]
    assert [depth[-1] for depth in in_stream(cluster, "depth")] == [5, 5, 7, 7]


@open_bug("fixed_value_changes_under_a_reader")
def test_fixed_value_changes_under_a_reader(lab: Lab, trigger: bool) -> None:
    """A reader is half way through the first leg, so no tile begins a new attempt unasked.

    The tile that has changed then comes too late for one. The launch fails, and the next succeeds.
    """
    cluster = lab.up("--nodes", 3)
    launch(LEG.format(depths=[5, 5], times=[1, 2], first=0)).must()
    cluster.connect().reader(stream_of(), "test").next().release()
    second = LEG.format(depths=[5, 7], times=[3, 4], first=0 if trigger else 1)
    ended = launch(second)
    if ended.code != 0:
        launch(second).must()
    assert firsts(in_stream(cluster)) == [2, 3, 4]
    expect(ended.code == 0, ended)
