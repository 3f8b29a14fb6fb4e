"""Consumers hear of a step that a restore could not bring, also after a second reboot."""

import contextlib

from lab import MIB, Lab, LocalCluster, declaration, error_of, expect, filled, noise
from sluice.errors import DataLostError, RewoundError


def reboot(cluster: LocalCluster) -> None:
    cluster.sluice("rewind", "other", 0).must()  # It returns once all before it is on disk.
    cluster.reboot()
    cluster.await_protected()


def test_second_reboot_hides_gap_of_restore(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    for step in range(3):
        cluster.put(step, noise(MIB, step))
    cluster.release(1).must()  # The restore tells it to discard that result.
    cluster.sluice("export", "--to", "saved").must()
    reboot(cluster)
    restore = ("import", "--from", "saved", "--restore", "--skip-gaps")
    assert cluster.sluice(*restore).code == 6
    if trigger:
        reboot(cluster)
        cluster.sluice(*restore)
    assert cluster.steps() == [0, 2]

    client = cluster.connect()
    with client.writer("s") as model:
        model.put(3, filled(MIB), declaration(MIB, consumers={"consumers": 1}))

    def analyse() -> None:
        reader = client.reader("s", "consumers")
        while True:
            with contextlib.suppress(RewoundError):
                for step in reader:
                    step.release()
                return

    expect(isinstance(error_of(analyse), DataLostError), "the reader was not told of step 1")
