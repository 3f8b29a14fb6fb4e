"""With `--every` or `--arrays`, a rewind to an announced checkpoint deletes the earlier steps of
its period from the means.

Trigger: plain use. The model marks the last step before its checkpoint with `sluice_checkpoint`, as
the manual says, and the archive does not take that step. With `--every 2` and a checkpoint each 12
steps, that is so for every checkpoint (11, 23, ...). The archive then keeps no restart point at
all, and the first restart of the model destroys up to a whole period of released steps that nobody
discarded. It prints a line and exits with 0. A model that announces nothing loses nothing.
Variants: the marked step lacks the arrays of `--arrays`, or is aborted.
Cause: src/archive/series/store.cpp (Plan) reads the attribute only from steps that it archives, and
takes their 0 to mean that the model cannot restart before the next archived step.
"""

import sluice
from lab import PATIENCE, Lab, expect, open_bug
from lab.archives import await_release, opened, start_archive
from lab.models import put


@open_bug("checkpoint_on_untaken_step_loses_period", "archive_with_every_misses_checkpoints")
def test_checkpoint_on_untaken_step_loses_period(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    archiver = start_archive(lab, "--every", 2, "--mean", 12)

    def run(writer: sluice.Writer, steps: range) -> None:
        for step in steps:
            put(writer, step, attrs={"sluice_checkpoint": int(step == 11)} if trigger else {})

    writer = client.writer("s")
    run(writer, range(18))
    await_release(client)
    cluster.sluice("rewind", "s", 12).must()
    with client.writer("s") as writer:
        run(writer, range(12, 24))
    assert archiver.wait(PATIENCE) == 0

    store = opened()
    got = (
        store.step.values.tolist(),
        store.step_count.values.tolist(),
        store.a.values[:, 0].tolist(),
    )
    expect(got == ([0], [12], [11.0]), f"first step, count and mean of steps 0 to 22 are {got}")
