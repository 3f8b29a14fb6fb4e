"""An export exits with 0 if only retired groups have yet to hear of a loss."""

import contextlib
import shutil

import pytest

from lab import KIB, Lab, declaration, expect, filled
from lab.scripted import reboot
from sluice.errors import DataLostError


@pytest.mark.parametrize("rank", [None, 0], ids=["whole", "only_rank"])
def test_retired_group_keeps_gap_untold(lab: Lab, trigger: bool, rank: int | None) -> None:
    first = lab.up(name="first")
    with first.connect() as client:
        with client.writer("s") as model:
            for number in range(3):
                model.put(number, filled(KIB), declaration(KIB, consumers={"g": 1, "plots": 1}))
        if trigger:
            client.retire("s", "plots", rank)
    first.sluice("export", "--to", "saved").must()
    shutil.rmtree("saved/s/1")
    second = lab.up(name="second")
    assert second.sluice("import", "--from", "saved", "--skip-gaps").code == 6

    with second.connect() as client:
        for group in ["g"] if trigger else ["g", "plots"]:
            reader = client.reader("s", group)
            for _ in range(2):
                with contextlib.suppress(DataLostError):
                    for step in reader:
                        step.release()
    assert not second.steps()
    exported = second.sluice("export", "--to", "later")
    expect(exported.code == 0, exported.err)


def test_retirement_hides_no_salvage_from_an_export(lab: Lab) -> None:
    """Nobody has shown that they know of it, by a rewind or otherwise."""
    cluster = lab.up("--nodes", 3)
    with cluster.connect() as client, client.writer("s") as model:
        model.put(0, filled(KIB), declaration(KIB, consumers={"g": 1}))
        client.retire("s", "g")
        model.put(1, filled(KIB), declaration(KIB, consumers={}))
    reboot(cluster)
    exported = cluster.sluice("export", "s", "--to", "saved")
    expect(exported.code == 6, exported)
