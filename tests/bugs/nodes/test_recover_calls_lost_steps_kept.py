"""A step that `sluice recover` lists as kept can be read after `--accept-loss --gone`.

The records of these steps have left the ledger, as pages that only the lost voters may hold.
"""

import re
from urllib.request import ProxyHandler, build_opener

import numpy as np

import sluice
from lab import Lab, Nodes, error_of, expect, wait_until

STEPS = 24
METRICS_PORT = 9100


def catalogs_away(cluster: Nodes) -> int:
    page = build_opener(ProxyHandler({})).open(
        f"http://{cluster.address(6)}:{METRICS_PORT}/metrics"
    )
    found = re.search(r'sluice_catalogs{.*state="away".*} (\d+)', page.read().decode())
    return int(found[1]) if found else 0


def listed(advice: str, heading: str) -> set[int]:
    line = next(line for line in advice.splitlines() if line.startswith(heading))
    runs = re.findall(r"(\d+)(?:-(\d+))?", line.rsplit(":", 1)[1])
    return {step for first, last in runs for step in range(int(first), int(last or first) + 1)}


def test_recover_calls_lost_steps_kept(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(7, "--metrics-port", METRICS_PORT, "--memory", "128MiB")
    cluster.start_all()
    # Small steps with long records. Here it is a note, and it could be many boxes.
    with cluster.connect().writer("s") as writer:
        for step in range(STEPS):
            note = np.random.default_rng(step).bytes(300_000 if trigger else 3).hex()
            array = sluice.Array("a", "uint8", 100, attrs={"note": note})
            declaration = sluice.Declaration([array], consumers={"g": 1})
            writer.put(step, {"a": np.full(100, step, np.uint8)}, declaration)
    if trigger:
        wait_until(lambda: catalogs_away(cluster) >= STEPS - 6, "the records to leave the ledger")
    cluster.await_protected()

    cluster.wipe(*range(5))
    cluster.await_status(lambda now: not now["quorum"] and now["buffers"])
    kept = listed(cluster.sluice("recover").text, "Steps kept")
    assert kept
    cluster.sluice("recover", "--accept-loss", "--gone", "0,1,2,3,4").must()
    cluster.start(7)
    cluster.await_status(lambda now: sum(node["state"] == "up" for node in now["nodes"]) == 3)
    cluster.sluice("forget").must()

    observer = cluster.connect().observer("s", timeout=30)
    lost = [step for step in sorted(kept) if error_of(lambda: observer.open(step)["a"][:])]  # noqa: B023
    expect(not lost, f"`recover` said that {sorted(kept)} would be kept, and {lost} are lost")
