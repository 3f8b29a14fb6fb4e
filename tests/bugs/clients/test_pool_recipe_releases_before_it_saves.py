"""The manual's thread pool has saved the result of each step that it has released."""

import re
from pathlib import Path

import numpy as np

import sluice
from lab import ROOT, Lab, error_of, expect


def test_pool_recipe_releases_before_it_saves(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    layout = sluice.Declaration([sluice.Array("ssh", "float64", 2)], consumers={"analysis": 1})
    with client.writer("waves") as model:
        for step in range(3):
            model.put(step, {"ssh": np.full(1 if trigger and step == 1 else 2, step + 0.5)}, layout)

    blocks = re.findall(r"```python\n(.*?)```", (ROOT / "docs/python.md").read_text(), re.S)
    recipe = next(block for block in blocks if "ThreadPoolExecutor(" in block)
    names = {"np": np, "client": client, "put_three_steps": lambda _: None}
    assert (error_of(lambda: exec(recipe, names)) is not None) == trigger
    assert cluster.steps("waves") == ([1] if trigger else [])
    saved = {float(np.load(file)) for file in Path().glob("*.npy")}
    expect({0.5, 2.5} <= saved, f"steps 0 and 2 are freed, and the saved means are {saved}")
