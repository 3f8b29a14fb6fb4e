"""A restarted rank repeats a step of many fixed blocks about as fast as it first put that."""

import time

import numpy as np

import sluice
from lab import Lab, expect

BLOCKS = 3000


def test_repeat_of_many_fixed_blocks_crawls(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3, "--memory", "256MiB").connect()
    arrays = [sluice.Array(name, "f8", 4 * BLOCKS, fixed=trigger and name == "x") for name in "xt"]
    layout = sluice.Declaration(arrays, consumers={"g": 1})
    values = np.ones(4)

    def launch() -> float:
        writer, began = client.writer("s"), time.monotonic()
        for block in range(BLOCKS):
            for name in "xt":
                writer.start_put(0, {name: values}, layout, start=(4 * block,), seal=False)
        writer.start_put(0, {}, layout)
        writer.detach()
        return time.monotonic() - began

    first, again = launch(), launch()
    expect(again < 5 * first + 3, f"the step took {first:.1f} s, and its repeat {again:.1f} s")
