"""A model that is linked with 0.4.0 gets the final `too_large` halfway through a step that its
quota has admitted. On the nodes of 0.4.0 it finishes.

Promise: such a program goes on working when the nodes are upgraded (docs/upgrading.md), and a step
that has room is finished even if small puts take it past its quota (docs/internals/room.md).
Trigger: a step of 8 MiB in puts of 32 KiB, under a cap of 11 MiB. Today's client finishes it, and
fails in the same way with puts of 8 KiB.
Cause: `CheckStillFits` in src/core/windows/promise.cpp refuses a put that would pass the cap. It
counts on the grant's `cut_finely`, which a client of 0.4.0 does not know, so it goes on mirroring.
"""

import os

from lab import BUILD, MIB, Lab, expect, release

MODEL = """
    writer, part, puts = client.writer("s"), 32 * KIB, 256
    print("open")
    for put in range(puts):
        declared = declaration(part * puts)
        writer.put(0, filled(part), declared, start=(put * part,), seal=put == puts - 1)
"""


def test_quota_ends_admitted_step(lab: Lab, trigger: bool) -> None:
    package = (release("0.4.0") if trigger else BUILD) / "python"
    cluster = lab.nodes(6)
    cluster.start_all()
    cluster.sluice("quota", "s", "--memory", 11 * MIB).must()

    model = lab.rank(MODEL, "env", f"PYTHONPATH={package}:{os.environ['PYTHONPATH']}")
    expect(model.wait() == 0, "the model could not finish a step that had room")
