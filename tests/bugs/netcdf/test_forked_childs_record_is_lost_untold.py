"""A forked child's refused write fails the launch, and its mere close does not."""

from lab import Lab, expect
from lab.netcdf_models import firsts, in_stream, launch

MODEL = """
import multiprocessing
file = create()
def output(record):
    write(file, record, record + 1)
    file.sync()
output(0)
output(1)
if {forks}:
    child = multiprocessing.get_context("fork").Process(target=output, args=(2,))
    child.start()
    child.join()
else:
    output(2)
file.close()
"""


def test_forked_childs_record_is_lost_untold(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    ended = launch(MODEL.format(forks=trigger))
    saved = firsts(in_stream(cluster))
    expect(ended.code != 0 or saved == [1, 2, 3], f"the launch exits with 0, and saved {saved}")


def test_forked_child_may_close_what_it_inherits(lab: Lab) -> None:
    lab.up("--nodes", 3)
    launch(
        "file = create(); write(file, 0, 1); in_turn(lambda: None, file.close); file.close()"
    ).must()
