"""Tiles restart in a new cluster, in any order, after a job was killed between their writes."""

from lab import Lab, expect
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


def test_tile_behind_refuses_restart_in_new_cluster(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    assert launch(KILLED, *ARCHIVE).code == 1
    assert firsts(in_archive()) == [1, 2]
    lab.up("--nodes", 3, name="next")
    order = (1, 0) if trigger else (0, 1)
    ended = launch(RESTART.format(*order), *ARCHIVE, "--archive-options", "--replace")
    expect(ended.code == 0 and firsts(in_archive()) == [1, 2, 3, 4], ended)
