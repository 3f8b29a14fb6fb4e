"""After a covered loss, `recover` lists no step as lost, and `remove` needs no `--discard`.

Three hosts have two nodes each, and one host is destroyed. The steps' records have left the ledger.
"""

import numpy as np

import sluice
from lab import MIB, Lab, eventually, expect, filled

STEPS = 24
SIZE = MIB


def test_readable_backlog_is_called_stranded(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(6, "--memory", "128MiB")
    for node in range(6):
        cluster.start(node, "--host", f"h{node % 3}")
    cluster.await_protected(6)
    # Long records leave the ledger. Here it is a note, and it could be many ranks or boxes.
    with cluster.connect().writer("s") as writer:
        for step in range(STEPS):
            note = np.random.default_rng(step).bytes(300_000 if trigger else 3).hex()
            array = sluice.Array("a", "uint8", SIZE, attrs={"note": note})
            writer.put(step, filled(SIZE, step), sluice.Declaration([array], consumers={"g": 1}))
    cluster.await_protected()

    cluster.wipe(2, 5)
    cluster.await_status(lambda now: now["nodes"][2]["state"] == now["nodes"][5]["state"] == "dead")
    observer = cluster.connect().observer("s")
    for step in range(STEPS):
        assert np.array_equal(observer.open(step)["a"][:], filled(SIZE, step)["a"])

    eventually(lambda: any(step["stranded"] for step in cluster.status()["buffers"]), 20)
    advice, removal = cluster.sluice("recover"), cluster.sluice("remove", 2)
    expect(advice.code == 0 and removal.code == 0, f"{advice.text} {removal.err}")
