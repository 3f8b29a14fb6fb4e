"""After a covered loss, `recover` lists a readable backlog as lost, and `remove` wants `--discard`.

Three hosts have two nodes each, and one host is destroyed. There is no spare host to repair onto.

Right: `recover` says that the cluster waits for nothing, and `remove` succeeds. So it is for steps
whose records stay in the ledger, which is the control. Got: `recover` exits with 75 and lists steps
under "Steps lost", the status says that they "may be unreadable", and `remove` refuses and advises
to abort them or to give `--discard`. All can be read.

Cause: `MayLackMoreThanParity` (src/node/absences.cpp) counts each absent node as a domain of its
own once a summary has `any_misplaced`. That is set for a fragment on a dead node too, and not only
for two in one domain. For the same reason `MayBeMisplaced` tells, during a drain, of "two parts of
a stripe on one host" where each host has one node.

The rule: a summary keeps apart "is on a node that is leaving" and "shares a domain".
"""

import numpy as np

import sluice
from lab import MIB, Lab, eventually, expect, filled, open_bug

STEPS = 24
SIZE = MIB


@open_bug("readable_backlog_is_called_stranded")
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
