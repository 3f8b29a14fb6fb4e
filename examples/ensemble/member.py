"""Member NUMBER: makes a forecast from each analysis, and crashes in cycle CRASH if given one.

It needs no checkpoint. It releases an analysis only once the forecast is put, so a new process
begins with the analysis that the last one was working on.
"""

import os
import sys

from lorenz import forecast

import sluice

member, *crash = map(int, sys.argv[1:])
declaration = sluice.Declaration([sluice.Array("state", "float64", 3)], consumers={"filter": 1})
client = sluice.connect()

with client.writer(f"member-{member}") as writer:
    for analysis in client.reader("analysis", "members", member):
        state = forecast(analysis["states"][member])
        if analysis.number in crash:
            os._exit(1)
        writer.put(analysis.number, {"state": state}, declaration)
        analysis.release()
