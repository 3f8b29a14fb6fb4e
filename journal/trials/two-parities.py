"""The stall with 8+1 and with 16+2 on 24 emulated hosts, by turns. As root, from a built checkout.

The argument is the cap on the model's link in Gbit/s. Each line gives the median and the p99 in ms
for each way, and the packets that the model's link dropped. $QUEUE_MIB sets each link's queue.
The third way needs ../alternatives/equal-bytes-cut.patch.
"""

import json
import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "bench"))
from faults import APART, MODEL, add_host, address, sh  # noqa: E402

HOSTS = range(24)
STRIPES = {"one": "--data-fragments 8 --parity 1", "two": "--data-fragments 16 --parity 2"}
WAYS = {"8+1": ("one", ""), "16+2": ("two", ""), "equal": ("two", "SLUICE_CUT=8192")}
# Each has its steps, and what scales it down to one host's ranks.
WORKLOADS = {
    "tiny": (80, None),
    "lockstep": (30, None),
    "mesh": (14, None),
    "mesh-hosts": (12, ([4194304, 1], [256, 1], [64, 1])),
    "ocean": (7, None),
    "tidewater": (8, ([60, 676, 751], [1, 8, 8], [2, 4, 1])),
    "bulk": (7, ([1 << 25], [8], [2])),
}
# A way's name is its stream's, so each run has its own.
CALLS = """import argparse, calls, json, os
calls.WAYS = {f"{way}-{os.getpid()}": calls.WAYS[way] for way in ("started", "added")}
sizes = dict(ranks=16, variables=300, cells=40, steps=14, ways=list(calls.WAYS), listed=False)
print(json.dumps(calls.measure(argparse.Namespace(**sizes))))"""


def dropped() -> int:
    return json.loads(sh(f"tc -n h{MODEL} -s -j qdisc show dev eth0"))[0]["drops"]


def trial(gbit: int) -> None:
    sh("""mount -t tmpfs none /dev/shm; mount -t tmpfs none /run; ip link set lo up
        ip addr add 198.18.0.1/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward""")
    for host in (*HOSTS, MODEL):
        add_host(host, gbit, int(os.environ.get("QUEUE_MIB", "4")))
    for port, (name, stripes) in zip((7000, 7100), STRIPES.items(), strict=True):
        sh(f"sluice init --dir {name} {stripes} " + " ".join(f"{address(h)}:{port}" for h in HOSTS))
        for host in HOSTS:
            subprocess.Popen(
                f"""ip netns exec h{host} sluice node --cluster {name}/cluster.json --id {host}
                --host h{host} --threads 1 --interface {address(host)} --state-dir {name}/{host}
                --memory-dir /dev/shm/{name}{host} --memory 256MiB --log-to-file""".split()
            )
    for name in STRIPES:
        sh(f"sluice wait --cluster {name}/cluster.json")
    Path("calls_trial.py").write_text(CALLS)
    for name in sys.argv[2:] or ("calls", *WORKLOADS):
        if name in WORKLOADS:
            workload = json.loads((ROOT / f"bench/workloads/{name}.json").read_text())
            workload["steps"], scaled = WORKLOADS[name]
            workload.setdefault("queue_limit", 2)
            if scaled:
                workload["arrays"][0]["shape"] = scaled[0]
                workload["producers"]["grid"], workload["consumers"][0]["grid"] = scaled[1:]
            Path("workload.json").write_text(json.dumps(workload))
        rows: dict[str, dict[str, str]] = {}
        for way in random.sample(list(WAYS), len(WAYS)):
            cluster, setting = WAYS[way]
            run = f"ip netns exec h{MODEL} env SLUICE_CLUSTER={cluster}/cluster.json {setting}"
            if name in WORKLOADS:
                bench = (
                    f"sluice bench workload.json --json --watch 0 --cluster {cluster}/cluster.json"
                )
                before = dropped()
                report = json.loads(sh(f"{run} {bench} 2>/dev/null"))
                assert report["verified"], report
                rows.setdefault(name, {})[way] = "{p50:.2f}/{p99:.1f}".format(**report["stall_ms"])
                rows[name][way] += f"/{dropped() - before}"
            else:
                for call, cost in json.loads(sh(f"{run} {sys.executable} calls_trial.py")).items():
                    rows.setdefault(call.split("-")[0], {})[way] = f"{cost['stall_ms']:.2f}"
        for row, stalls in rows.items():
            print(f"{gbit}G {row}", *(stalls[way] for way in WAYS), flush=True)


if os.getpid() == 1:
    trial(int(sys.argv[1]))
else:
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        build = os.environ.get("BUILD", ROOT / "build")
        paths = {
            "PATH": f"{build}/bin:{os.environ['PATH']}",
            "PYTHONPATH": f"{build}/python:{ROOT}/bench",
            "SLUICE_RUN": "trial",
        }
        command = [*APART.split(), sys.executable, str(Path(__file__).resolve()), *sys.argv[1:]]
        subprocess.run(command, cwd=folder, env=os.environ | paths, check=True)
