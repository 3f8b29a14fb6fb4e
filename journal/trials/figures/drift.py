"""drift.py RANKS STEPS: a long run on a mesh, whose readers stay 200 to 400 steps behind.

As root, from a built checkout. It prints each figure for every tenth of the steps.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

if not os.environ.get("OWN_NAMESPACES"):
    apart = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    os.execvpe(apart[0], [*apart, sys.executable, *sys.argv], os.environ | {"OWN_NAMESPACES": "1"})
subprocess.run("mount -t tmpfs none /dev/shm && ip link set lo up", shell=True, check=True)
ranks, steps = map(int, sys.argv[1:3])
workload = {
    "name": "drift",
    "steps": steps,
    "cluster": {"nodes": 6, "memory": "2GiB", "flash": "0"},
    "arrays": [{"name": "surface", "dtype": "float32", "shape": [512 * ranks, 1], "copies": 2}],
    "producers": {"grid": [ranks, 1], "scatter": 9, "skew": 0.2},
    "consumers": [{"name": "analysis", "grid": [4, 1]}],
    "queue_limit": 500,
    "events": [{"step": s, "do": "hold_consumers", "group": "analysis", "steps": 400} for s in range(2, steps - 400, 200)],
}
Path("/dev/shm/drift.json").write_text(json.dumps(workload))


def memory() -> list[float]:
    """In MiB: the largest node's heap and its resident size, the others' heaps together, and /dev/shm."""
    heap = resident = others = 0.0
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, KeyError):
            status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
            anonymous, whole = (int(status[key].split()[0]) / 1024 for key in ("RssAnon", "VmRSS"))
            if b"\0node\0" in (process / "cmdline").read_bytes():
                heap, resident = max(heap, anonymous), max(resident, whole)
            elif process.name != "1":
                others += anonymous
    return [heap, resident, others, shutil.disk_usage("/dev/shm").used / 2**20]


samples = []
command = ["build/bin/sluice", "bench", "/dev/shm/drift.json", "--json", "--watch", "5s", *sys.argv[3:]]
with Path("/dev/shm/report").open("w") as output, subprocess.Popen(command, stdout=output, stderr=subprocess.DEVNULL) as bench:
    began = time.monotonic()
    while bench.poll() is None:
        samples.append([1e3 * (time.monotonic() - began), *memory()])
        time.sleep(0.25)
report = json.loads(Path("/dev/shm/report").read_text())
print({key: report.get(key) for key in ("verified", "error", "producers", "steps_completed", "seconds", "refusals", "nodes_declared_dead")})
stalls = np.array_split(np.array(report["per_step"]["stall_ms"][2:]), 10)
for name, percentile in ("median", 50), ("p99", 99), ("worst", 100):
    print(f"{name} stall:", *(f"{np.percentile(tenth, percentile):.2f}" for tenth in stalls))
seen = np.array(samples)
tenths = [seen[(seen[:, 0] >= t[0]) & (seen[:, 0] <= t[-1])] for t in np.array_split(report["per_step"]["put_ms"], 10)]
for column, name in enumerate(["node heap", "node resident", "ranks' heaps", "/dev/shm"], 1):
    print(f"{name}:", *(f"{np.median(tenth[:, column]):.1f}" for tenth in tenths))
