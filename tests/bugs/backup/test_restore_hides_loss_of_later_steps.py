"""After a restore of an older backup, operator and consumers hear of the steps that it lacks."""

import pytest

from lab import Lab, declaration, error_of, expect, filled
from lab.scripted import reboot
from sluice import errors


@pytest.mark.parametrize("how", ["model goes on", "stream is closed", "rewound by hand"])
def test_restore_hides_loss_of_later_steps(lab: Lab, trigger: bool, how: str) -> None:
    cluster = lab.up()

    def put(step: int) -> None:
        with cluster.connect() as client:
            model = client.writer("s")
            model.put(step, filled(100, step + 1), declaration(100))
            model.detach()

    for step in range(6):
        put(step)
        if step == 5 and how == "stream is closed" and not trigger:
            cluster.connect().close_stream("s")
        if step == (3 if trigger else 5):
            cluster.sluice("export", "--to", "saved").must()
    reboot(cluster)

    if how == "rewound by hand":
        cluster.sluice("rewind", "s", 0).must()
    restore = cluster.sluice("import", "--from", "saved", "--restore")
    if trigger and how != "rewound by hand":
        expect(restore.code == 6 and "2 of the lost steps, from step 4" in restore.err, restore)
    else:
        restore.must()
    later = [] if how == "stream is closed" else [6]
    for step in later:
        put(step)
    cluster.connect().close_stream("s")
    reader, steps, told = cluster.connect().reader("s", "g", timeout=20), [], []

    def read() -> None:
        for step in reader:
            steps.append(step.number)
            step.release()

    while isinstance(error := error_of(read), errors.RewoundError | errors.DataLostError):
        told.append(type(error))
    assert error is None
    expect(steps == [*range(4 if trigger else 6), *later], f"the reader got steps {steps}")
    expect((errors.DataLostError in told) == trigger, f"it got steps {steps}, and was told {told}")
