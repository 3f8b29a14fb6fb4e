"""Tiles whose dated files are each written by a new process, at different paces.

A script runs one program for each tile and month, and the tiles do not wait for each other. Tile 0
has closed its files of the times 2 and 3 before tile 1 begins that of time 2. All should be joined.
Instead tile 0's file of time 3 is put to the step of time 2, and the launch fails. The note of that
put takes the place of the right one, so that the other tile is refused too.

Cause: `Notes::Reconcile` (bindings/netcdf/layer/notes.cpp) drops the notes of unfinished steps even
if the running launch put them, and so takes a step that waits for a slower tile for the remains of
a crash.

Rule: an unfinished step is dropped, or rewound, only if its note is of an earlier launch.
"""

from lab import Lab, expect, open_bug
from lab.netcdf_models import firsts, in_stream, launch

SCRIPT = """
def month(number, time):
    with tile(number, name=f"his{{time}}") as file:
        write(file, 0, time)
sys.exit(in_turn(*(lambda each=each: month(*each) for each in {})))
"""
IN_STEP = [(0, 1), (1, 1), (0, 2), (1, 2), (0, 3), (1, 3)]
AHEAD = [(0, 1), (1, 1), (0, 2), (0, 3), (1, 2), (1, 3)]


@open_bug("tile_runs_ahead_in_new_processes")
def test_tile_runs_ahead_in_new_processes(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    ended = launch(SCRIPT.format(AHEAD if trigger else IN_STEP), rules="stream = his")
    expect(ended.code == 0 and firsts(in_stream(cluster, stream="his")) == [1, 2, 3], ended)
