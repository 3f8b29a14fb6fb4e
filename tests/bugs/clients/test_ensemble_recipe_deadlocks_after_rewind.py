"""An ensemble that is read as docs/ensembles.md says stalls for good once a member restarts from an
earlier checkpoint.

Trigger: a member dies, and rewinds further back than the cluster has spare room for (the page sizes
it for two steps a member). The page tells the reader, after `rewound`, to "open the step again to
wait for the member's return". It does, and gets `not_yet` for ever: the steps that the member puts
again are due to this very reader, which has passed them, so they fill the room. The other members
then get `backpressure` too. With more memory the run ends, but those steps are never freed.
Cause: docs/ensembles.md leaves out that the reader must release the repeated steps, and an open of
an undeclared step says nothing of the reader's own older steps that keep it from being declared.
The benchmark only ever rewinds to the present step.
"""

import threading
import time

import sluice
from lab import MIB, Lab, declaration, error_of, expect, filled, open_bug
from sluice import errors

SIZE, NOW = 6 * MIB, 10


@open_bug("ensemble_recipe_deadlocks_after_rewind")
def test_ensemble_recipe_deadlocks_after_rewind(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    reader = client.reader("member-0", "g", timeout=2)

    def run(writer: sluice.Writer, steps: range) -> None:
        for step in steps:
            writer.put(step, filled(SIZE, step), declaration(SIZE), timeout=40)

    first_life = client.writer("member-0")
    for step in range(NOW):
        run(first_life, range(step, step + 1))
        reader.open(step).release()

    checkpoint = 0 if trigger else NOW
    client.rewind("member-0", checkpoint)
    second_life = cluster.connect().writer("member-0")
    steps = range(checkpoint, NOW + 1)
    threading.Thread(target=lambda: error_of(lambda: run(second_life, steps)), daemon=True).start()

    waits = (
        errors.ProducerLostError,
        errors.IncompleteError,
        errors.RewoundError,
        errors.RetryableError,
    )
    deadline = time.monotonic() + 30
    while (
        isinstance(error := error_of(lambda: reader.open(NOW)), waits)
        and time.monotonic() < deadline
    ):
        pass
    expect(
        not isinstance(error, waits),
        f"after 30 s: {error}, and the cluster holds {cluster.steps('member-0')}",
    )
