"""After a reboot, `import --restore` ends the report of a loss that it has not made good, so the
steps put since the backup vanish unannounced.

Trigger: the manual's own recovery, with a backup that is not the very latest. Steps 0 to 3 are
exported, the model puts 4 and 5, and the hosts reboot. The restore exits with 0 and names nothing.
The model goes on from its checkpoint at step 6, and its reader gets 0, 1, 2, 3, 6 and a clean end,
with `rewound` but never `data_lost`. With no restore the reader is told of the loss, and the model
is refused. The ledger on disk had listed steps 4 and 5.
Cause: the salvage keeps no record of the steps that it drops, so src/archive/restore.cpp
(Discarded) checks only live and freed ones. Its rewind then sets `loss->resumed_at` (`Apply` in
src/core/rules/stream_rules.cpp), which says that a model will put all of them again. The guard
`restored_to` (`Take` in src/core/rules/imports.cpp) is set only where the import brings the record,
after all disks were lost.
"""

from lab import Lab, declaration, error_of, expect, filled, open_bug
from lab.scripted import reboot
from sluice import errors


@open_bug("restore_hides_loss_of_later_steps")
def test_restore_hides_loss_of_later_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()

    def put(step: int) -> None:
        with cluster.connect() as client:
            model = client.writer("s")
            model.put(step, filled(100, step + 1), declaration(100))
            model.detach()

    for step in range(6):
        put(step)
        if step == (3 if trigger else 5):
            cluster.sluice("export", "--to", "saved").must()
    reboot(cluster)

    restore = cluster.sluice("import", "--from", "saved", "--restore")
    if restore.code != 0 or error_of(lambda: put(6)):
        assert trigger
        return  # The operator or the model was told.
    cluster.connect().close_stream("s")
    reader, steps, told = cluster.connect().reader("s", "g", timeout=20), [], []

    def read() -> None:
        for step in reader:
            steps.append(step.number)
            step.release()

    while isinstance(error := error_of(read), errors.RewoundError | errors.DataLostError):
        told.append(type(error))
    assert error is None
    expect(
        steps == list(range(7)) or errors.DataLostError in told,
        f"the reader got steps {steps} and a clean end, and nobody was told of steps 4 and 5",
    )
