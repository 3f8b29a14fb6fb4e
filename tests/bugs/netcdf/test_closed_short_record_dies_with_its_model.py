"""A closed record that has fewer variables than the one before is never lost in silence."""

from lab import Lab, expect
from lab.netcdf_models import ARCHIVE, firsts, in_archive, launch

DATED = """
def dated(time, names):
    with create(f"his{time}.nc") as file:
        write(file, 0, time, names)
"""
RULES = "stream = history"


def test_closed_short_record_dies_with_its_model(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    names = "u" if trigger else "uv"
    launch(f"{DATED}dated(1, 'uv'); dated(2, {names!r}); crash()", *ARCHIVE, rules=RULES)
    ended = launch(f"{DATED}dated(3, 'uv')", *ARCHIVE, rules=RULES)
    saved = firsts(in_archive(store="out/history.zarr"))
    expect(ended.code != 0 or saved == [1, 2, 3], f"the leg exits with 0, and saved {saved}")


def test_closed_short_record_of_a_child_process(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    program = f"""
import multiprocessing
def output():
    with create() as file:
        write(file, 0, 1)
        write(file, 1, 2, {"u" if trigger else "uv"!r})
child = multiprocessing.get_context("fork").Process(target=output)
child.start()
child.join()
sys.exit(child.exitcode)
"""
    ended = launch(program, *ARCHIVE)
    saved = firsts(in_archive())
    expect(ended.code == 0 and saved == [1, 2], f"it exits with {ended.code}, and saved {saved}")
