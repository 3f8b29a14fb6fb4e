"""Consumers hear of a complete step that an import cannot bring, unless it comes after all."""

from pathlib import Path

from lab import MIB, Lab, error_of, expect, noise
from sluice.errors import DataLostError


def test_move_hides_step_lost_past_parity(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 5, name="first")
    cluster.put(0, noise(4 * MIB))
    cluster.reboot(*cluster.two_holders())
    cluster.await_status(lambda now: [step["state"] for step in now["buffers"]] == ["lost"])
    cluster.put(1, noise(MIB))
    cluster.sluice("close", "s").must()
    if trigger:
        assert cluster.sluice("export", "--to", "saved").code == 6
        cluster = lab.up(name="second")
        assert cluster.sluice("import", "--from", "saved", "--skip-gaps").code == 6
    client = cluster.connect()

    def analyse() -> None:
        for step in client.reader("s", "consumers"):
            step.read()
            step.release()

    expect(isinstance(error_of(analyse), DataLostError), "the reader ended cleanly without step 0")


def test_step_that_a_second_import_brings_is_no_loss(lab: Lab) -> None:
    first = lab.up(name="first")
    for step in range(2):
        first.put(step, noise(MIB, step))
    first.sluice("close", "s").must()
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="second")
    Path("saved/s/1").rename("mislaid")
    assert second.sluice("import", "--from", "saved").code == 6
    Path("mislaid").rename("saved/s/1")
    second.sluice("import", "--from", "saved").must()
    numbers = []
    for opened in second.connect().reader("s", "consumers"):
        numbers.append(opened.number)
        opened.release()
    assert numbers == [0, 1]
