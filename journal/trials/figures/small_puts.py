#!/usr/bin/python3
"""Puts 512 KiB of noise, reads it back and rests 20 ms, until SIGTERM. It is links.sh's BESIDE."""

import signal
import sys
import time

import numpy as np

sys.path.insert(0, "build/python")
import sluice

stopped: list[bool] = []
signal.signal(signal.SIGTERM, lambda *_: stopped.append(True))
values = np.random.default_rng(0).integers(0, 256, 512 << 10, "uint8")
declaration = sluice.Declaration([sluice.Array("a", "uint8", values.shape)], consumers={"g": 1})
client, stalls = sluice.connect(), list[float]()
reader = client.reader("small", "g", 0)
with client.writer("small") as writer:
    while not stopped:
        began = time.monotonic()
        writer.put(len(stalls), {"a": values}, declaration)
        stalls.append(1e3 * (time.monotonic() - began))
        step = reader.next()
        assert np.array_equal(step["a"][...], values)
        step.release()
        time.sleep(0.02)
print(len(stalls), "small puts: median, p99, worst", np.percentile(stalls, [50, 99, 100]).round())
