"""After an accepted loss, a netCDF model goes on with its file, as it does in a new cluster."""

import pytest

from lab import THREE, Lab, expect
from lab.netcdf_models import ARCHIVE, in_archive, launch, stream_of


@pytest.mark.parametrize("tries_first", [True, False])
def test_accepted_loss_refuses_the_next_leg(
    lab: Lab, trigger: bool, tries_first: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    monkeypatch.setenv("SLUICE_CLUSTER", str(cluster.file))
    launch("leg([1, 2])", *ARCHIVE).must()
    cluster.sluice("rewind", "unused", 0).must()  # It returns once the disks have all.
    cluster.stop()
    cluster.power_off(*THREE)
    if trigger:
        cluster.wipe(0, 1)
    for node in THREE:
        cluster.start(node)
    if trigger:
        cluster.accept_loss(0, 1)
    cluster.await_protected()
    next_leg = "with reopen() as file: write(file, 2, 3)"
    if trigger and tries_first:
        told = launch(next_leg, *ARCHIVE, "--wait", "30s")
        expect(told.code != 0 and "rewind the stream" in told.err, told.err)
    cluster.sluice("rewind", stream_of(), 2).must()

    ended = launch(next_leg, *ARCHIVE, "--wait", "30s")
    expect(ended.code == 0 and in_archive()[:, 0].tolist() == [1, 2, 3], ended.err)
