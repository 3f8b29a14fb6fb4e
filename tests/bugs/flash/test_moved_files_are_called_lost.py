"""While the nodes' spill files are moved away, gets say `data_lost`. Then the steps are back.

A reader that believes the error releases the step, as the manual tells it to, and that is a loss.

Cause: a read that finds no file discards the copy (src/store/flash), although `AbsentFiles` still
expects the file back.

Rule: whatever a node still looks for is `unavailable`, and only `sluice recover` makes it lost.
"""

import sluice
from lab import MIB, Lab, error_of, eventually, expect, open_bug
from lab.flash import pile_up, spill_files, start_with_devices


@open_bug("moved_files_are_called_lost")
def test_moved_files_are_called_lost(lab: Lab, trigger: bool) -> None:
    cluster = start_with_devices(lab, 3)
    step = pile_up(cluster, 30, 4 * MIB)[-1]
    observer = cluster.connect().observer("s", timeout=10)
    # Any two will not do, since a put leaves out a node that is shunned.
    files = [file for node in range(3 if trigger else 1) for file in spill_files(lab, node)]
    for number, file in enumerate(files):
        file.rename(f"away-{number}")
    error = error_of(lambda: observer.open(step)["a"][:])
    for number, file in enumerate(files):
        (lab.folder / f"away-{number}").rename(file)
    assert eventually(lambda: error_of(lambda: observer.open(step)["a"][:]) is None)
    expect(not isinstance(error, sluice.errors.DataLostError), error)
