"""Tiles whose dated files are each written by a new process are joined, whatever their paces."""

from lab import Lab, expect
from lab.netcdf_models import firsts, in_stream, launch

SCRIPT = """
def month(number, time):
    with tile(number, name=f"his{{time}}") as file:
        write(file, 0, time)
sys.exit(in_turn(*(lambda each=each: month(*each) for each in {})))
"""
IN_STEP = [(0, 1), (1, 1), (0, 2), (1, 2), (0, 3), (1, 3)]
AHEAD = [(0, 1), (1, 1), (0, 2), (0, 3), (1, 2), (1, 3)]


def test_tile_runs_ahead_in_new_processes(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    ended = launch(SCRIPT.format(AHEAD if trigger else IN_STEP), rules="stream = his")
    expect(ended.code == 0 and firsts(in_stream(cluster, stream="his")) == [1, 2, 3], ended)
