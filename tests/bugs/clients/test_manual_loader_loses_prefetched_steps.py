"""The manual's PyTorch loader frees only steps that training has had, also if a loop ends early."""

import re
from typing import Any

import numpy as np
import torch

import sluice
from lab import ROOT, Lab, expect

STEPS = 200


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
    assert (len(batches), cluster.steps("lagoon")) == (STEPS // 8 + trigger, [])
