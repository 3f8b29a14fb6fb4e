"""Tiles restart in a new cluster, after a job was killed between their writes.

Tile 0 had synced record 2, and tile 1 had not. The next job opens both files and writes record 2,
as the checkpoint says. In the same cluster that works. In a new one it works only if tile 0 comes
first. If tile 1 does, every tile is refused: "later steps have come from another file", which is
untrue.

Cause: `Outlet::DecisionOfLeg` (bindings/netcdf/layer/outlet.cpp) takes the stream's end from tile
0's notes, but `start.overwrites` from the tile that decides. Only the old cluster knew that step 2
was unfinished, so `Notes::Reconcile` leaves its note, and `Outlet::Choose` refuses.

Rule: decide a leg's start from the notes of all tiles. A step that any tile's notes lack is
unfinished, and may be written again.
"""

from lab import Lab, expect, open_bug
from lab.netcdf_models import ARCHIVE, firsts, in_archive, launch

KILLED = """
def go(number, records):
    file = tile(number)
    for record in range(records):
        write(file, record, record + 1)
        file.sync()
    crash()
sys.exit(in_turn(lambda: go(0, 3), lambda: go(1, 2)))
"""
RESTART = """
def go(number):
    with reopen(f"his_{{number:04}}.nc") as file:
        for record in 2, 3:
            write(file, record, record + 1)
sys.exit(in_turn(lambda: go({}), lambda: go({})))
"""


@open_bug("tile_behind_refuses_restart_in_new_cluster")
def test_tile_behind_refuses_restart_in_new_cluster(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    assert launch(KILLED, *ARCHIVE).code == 1
    assert firsts(in_archive()) == [1, 2]
    lab.up("--nodes", 3, name="next")
    order = (1, 0) if trigger else (0, 1)
    ended = launch(RESTART.format(*order), *ARCHIVE, "--archive-options", "--replace")
    expect(ended.code == 0 and firsts(in_archive()) == [1, 2, 3, 4], ended)
