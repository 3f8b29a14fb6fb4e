"""A reader is fenced if another has taken its steps, also when all hosts reboot in between."""

import sluice
from lab import Lab, declaration, error_of, expect, filled


def test_reboot_hides_second_reader(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect() as model, model.writer("s") as writer:
        for number in range(3):
            writer.put(number, filled(8, number), declaration(8))
    analysis = cluster.connect().reader("s", "g")
    analysis.next().release()
    lab.rank(
        """
        for step in client.reader("s", "g"):
            step.release()
        client.subscribe("other", "g")  # This waits until the ledger is on disk.
        print("done")
        """
    )
    if trigger:
        cluster.reboot()
    else:
        cluster.kill()
        cluster.up()
    with cluster.connect() as model, model.writer("s") as writer:
        writer.put(3, filled(8, 3), declaration(8))

    told = error_of(analysis.next)
    expect(
        isinstance(told, sluice.errors.FencedError | sluice.errors.DataLostError),
        told or "it goes from step 0 to step 3, and is told nothing",
    )
