"""turns.py ROUNDS WORKLOAD[,OPTION...] NAME=PROGRAM[,VARIABLE=X...][,--OPTION=X...]...

Runs `sluice bench` with each build in turn, and reverses the order in every other round. For each
run it prints GB/s, the median stall in ms, the packing ratio, and the whole machine's core-seconds
and thousands of context switches.
"""

import json
import os
import subprocess
import sys
from pathlib import Path


def counts() -> tuple[float, float]:
    lines = Path("/proc/stat").read_text().splitlines()
    rows = {line.split()[0]: line.split()[1:] for line in lines}
    busy = sum(int(rows["cpu"][column]) for column in (0, 1, 2, 5, 6))
    return busy / 100, int(rows["ctxt"][0]) / 1000


rounds, (workload, *options) = int(sys.argv[1]), sys.argv[2].split(",")
builds = dict(each.split("=", 1) for each in sys.argv[3:])
runs: dict[str, list[str]] = {name: [] for name in builds}
first = int(os.environ.get("FIRST_ROUND", "0"))
for turn in range(first, first + rounds):
    for name in reversed(builds) if turn % 2 else builds:
        program, *settings = builds[name].split(",")
        own = [each for each in settings if each.startswith("--")]
        variables = [each for each in settings if each not in own]
        command = [program, "bench", f"bench/workloads/{workload}.json", "--json", *options, *own]
        before = counts()
        ended = subprocess.run(["env", *variables, *command], capture_output=True, check=True)
        cpu, switches = (now - then for now, then in zip(counts(), before, strict=True))
        run = json.loads(ended.stdout)
        assert run["verified"]
        runs[name].append(
            f"{run['gb_per_s']:.2f} {run['stall_ms']['p50']:.1f} {run.get('packing_ratio', 1):.2f} "
            f"{cpu:.0f} {switches:.0f}"
        )
for name, figures in runs.items():
    print(workload[:4], name, "; ".join(figures))
