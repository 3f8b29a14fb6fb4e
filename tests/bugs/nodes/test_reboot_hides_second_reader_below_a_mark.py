"""A reader is fenced if another has taken its steps, also across a reboot and below an old mark."""

import sluice
from lab import Lab, declaration, error_of, expect, filled


def test_reboot_hides_second_reader_below_a_mark(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect() as model, model.writer("s") as writer:
        for number in range(10):
            writer.put(number, filled(8, number), declaration(8))
    with cluster.connect() as earlier:
        earlier.reader("s", "g").open(9).release()
    analysis = cluster.connect().reader("s", "g")
    analysis.next().release()
    with cluster.connect() as second:
        for step in second.reader("s", "g"):
            step.release()
        second.subscribe("other", "g")  # This waits until the ledger is on disk.
    if trigger:
        cluster.reboot()
    else:
        cluster.kill()
        cluster.up()
    with cluster.connect() as model, model.writer("s") as writer:
        writer.put(10, filled(8), declaration(8))

    told = error_of(analysis.next)
    expect(
        isinstance(told, sluice.errors.FencedError | sluice.errors.DataLostError),
        told or "it goes from step 0 to step 10, and is told nothing",
    )
