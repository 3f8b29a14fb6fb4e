"""Rank 3 of a model of 12 cells and 2 levels."""

import numpy as np

import sluice

array = sluice.Array("temp", np.float64, (12, 2))
layout = sluice.Declaration([array], participants=4, consumers={"analysis": 1})

cells = sluice.IndexList([3, 10, 8])
with sluice.connect().writer("mesh", 3) as writer:
    for step in range(2):
        temp = 1000.0 * step + 100 * np.arange(2) + cells.indices[:, None]
        writer.put(step, {"temp": temp}, layout, start=(cells, 0))
