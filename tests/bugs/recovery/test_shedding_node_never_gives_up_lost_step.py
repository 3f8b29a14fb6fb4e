"""A step that is lost is never called so: gets say `unavailable` for ever, and a node stays
`recovering`.

Trigger: a node's flash is away for a few seconds, so that the others take over some of a step, and
then comes back without the rest, which parity cannot rebuild. Here a second node has lost its
files. Seed 43856 ends with the same error, after a reboot with a late mount. That it has this cause
is inferred. The error tells the operator to start a node that is up, or to `sluice remove` it,
which is refused. A reader that retries `unavailable`, as it should, never gets past the step.
Cause: a circle. Nothing is written off while `copies_left_on` names the node (`CheckNoCopiesLeft`
in src/core/steps/losses.cpp). It leaves that list by reporting Searched, which it does not do while
it sheds (`ReportSearched` in src/node/upkeep/mover.cpp). And it sheds for as long as it lacks
something of a step that is not lost (`Wanted` in src/node/upkeep/shedder.cpp), also through a
restart with a working device.
"""

import time

import sluice
from lab import MIB, Lab, error_of, eventually, expect, open_bug
from lab.flash import device, pile_up, spill_files, start_with_devices


@open_bug("shedding_node_never_gives_up_lost_step")
def test_shedding_node_never_gives_up_lost_step(lab: Lab, trigger: bool) -> None:
    cluster = start_with_devices(lab, 5)
    step = pile_up(cluster, 14, 12 * MIB)[0]
    observer = cluster.connect().observer("s", timeout=2)

    def error() -> sluice.SluiceError | None:
        return error_of(lambda: observer.open(step)["a"][:])

    for file in spill_files(lab, 3):
        file.unlink()
    if trigger:
        device(lab, 4).rename(lab.folder / "away")
        assert isinstance(error(), sluice.errors.UnavailableError)
        # Node 3 rebuilds the stripes that only it lacks, and takes those that only node 4 lacks.
        time.sleep(12)  # Nothing shows when it has.
    cluster.kill(4)
    if trigger:
        (lab.folder / "away").rename(device(lab, 4))
    for file in spill_files(lab, 4):
        file.unlink()
    cluster.start(4)

    told = eventually(lambda: isinstance(error(), sluice.errors.DataLostError), 40)
    expect(told, f"{error()!r}\n{cluster.sluice('status').text}")
