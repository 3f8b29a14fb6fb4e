"""Puts a sea's temperature for each hour from FIRST to before END, and crashes if told to."""

import os
import sys

import numpy as np

import sluice

first, end = int(sys.argv[1]), int(sys.argv[2])
lat = np.linspace(-60, 60, 25)
arrays = [
    sluice.Array("time", "float64", units="hours since 2026-01-01"),
    sluice.Array("lat", "float64", 25, dims="lat", units="degrees_north"),
    sluice.Array("sst", "float32", (25, 72), dims=("lat", "lon"), units="degC"),
]

with sluice.connect().writer("ocean") as writer:
    for hour in range(first, end):
        warmth = 28 * np.cos(np.radians(lat)) + hour // 24 - 2 * np.cos(2 * np.pi * hour / 24)
        sst = np.repeat(warmth[:, None], 72, axis=1).astype("float32")
        # A real model would save its checkpoint after these steps: at noon, and at midnight.
        attrs = {"sluice_checkpoint": int(hour % 12 == 11)}
        step = sluice.Declaration(arrays, consumers={"archive": 1}, queue_limit=1, attrs=attrs)
        writer.put(hour, {"time": float(hour), "lat": lat, "sst": sst}, step)
    if "crash" in sys.argv:
        os._exit(1)
