"""With the manual's PyTorch recipe, leaving a loop over the loader early frees dozens of steps that
training never got.

Trigger: no fault: `next(iter(loader))` to look at a batch, a limit on an epoch's batches, or early
stopping. The manual says that "with no fault, the loader then yields each step once", and that
`break` leaves a step unreleased. With PyTorch, one look lost 24 to 40 of 200 steps, and epochs of
five batches lost 240 of 400. A crash of the trainer loses them too.
Cause: the recipe in docs/workers.md, which this test runs, releases in the loader's process before
it yields, and a loader fetches two batches ahead in each process. No call lets the trainer release
a step that a loader's process took.
"""

import re
from typing import Any

import numpy as np
import torch

import sluice
from lab import ROOT, Lab, expect, open_bug

STEPS = 200


@open_bug("manual_loader_loses_prefetched_steps")
def test_manual_loader_loses_prefetched_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    with cluster.connect().writer("lagoon") as model:
        for number in range(STEPS):
            model.put(
                number,
                {"sst": np.full(1, number, "float32")},
                sluice.Declaration([sluice.Array("sst", "float32", 1)]),
            )
    page = (ROOT / "docs/workers.md").read_text()
    recipe: dict[str, Any] = {"torch": torch, "sluice": sluice}
    found = re.search(r"## PyTorch.*?```py\w*\n(.*?)```", page, re.S)
    assert found
    exec(found[1], recipe)

    batches = [next(iter(recipe["loader"]))] if trigger else []
    batches += list(recipe["loader"])

    seen = {int(sample[0]) for batch in batches for sample in batch}
    assert seen
    lost = set(range(STEPS)) - seen - set(cluster.steps("lagoon"))
    expect(not lost, f"{len(lost)} of {STEPS} steps were freed, and never reached the loop")
