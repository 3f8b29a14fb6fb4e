"""A lost step is called so, though one of its nodes was handing its part to others."""

import time

import sluice
from lab import MIB, Lab, error_of, eventually, expect
from lab.flash import device, pile_up, spill_files, start_with_devices


def test_shedding_node_never_gives_up_lost_step(lab: Lab, trigger: bool) -> None:
    cluster = start_with_devices(lab, 5)
    evicted = pile_up(cluster, 14, 12 * MIB)
    observer = cluster.connect().observer("s", timeout=2)

    def error(step: int) -> sluice.SluiceError | None:
        return error_of(lambda: observer.open(step)["a"][:])

    for file in spill_files(lab, 3):
        file.unlink()
    if trigger:
        device(lab, 4).rename(lab.folder / "away")
        # A put may have avoided either node.
        evicted = [next(s for s in evicted if isinstance(error(s), sluice.errors.UnavailableError))]
        # Node 3 rebuilds the stripes that only it lacks, and takes those that only node 4 lacks.
        time.sleep(12)  # Nothing shows when it has.
    cluster.kill(4)
    if trigger:
        (lab.folder / "away").rename(device(lab, 4))
    for file in spill_files(lab, 4):
        file.unlink()
    cluster.start(4)

    told = eventually(
        lambda: any(isinstance(error(s), sluice.errors.DataLostError) for s in evicted), 40
    )
    expect(told, f"{error(evicted[0])!r}\n{cluster.sluice('status').text}")
