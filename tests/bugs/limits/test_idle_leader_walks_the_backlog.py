"""A backlog of thousands of steps needs no setting.

With 30,000 small steps unread, and no call at all, the leader's control thread is busy. Right: a
few hundredths of a core, as on the other nodes. Got: 0.14 of a core at 10,000 steps, 0.34 at
20,000, 0.57 at 30,000 and 0.72 at 50,000. Every call of every stream waits on that thread. 10,000
more steps took 10 s to put at first, and 45 s at 50,000. At 64,000 it is nine tenths of the
leader's time, though its ledger is not a fifth full.

Cause: node/leader/leader.cpp, Leader::Review, calls CatalogPolicy::Review
(node/leader/catalog_policy.cpp) 20 times a second, and that walks every live step, also those that
are too small ever to leave. The warden's passes are spaced by the number of steps, and this is not.

Rule: each periodic pass over the steps takes a bounded share of the thread, by one common pace.
"""

import time

from lab import Lab, expect, open_bug
from lab.deep_backlogs import control_seconds, leave_backlog

STREAMS = 8
BACKLOG = 24_000
LOOK_SECONDS = 4


@open_bug("idle_leader_walks_the_backlog")
def test_idle_leader_walks_the_backlog(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, "--memory", "512MiB")
    cluster.start_all()
    leave_backlog([f"s{n}" for n in range(STREAMS)], BACKLOG // STREAMS if trigger else 100)
    cluster.await_protected()
    before = [control_seconds(cluster, node) for node in range(3)]
    time.sleep(LOOK_SECONDS)
    spent = [control_seconds(cluster, node) - before[node] for node in range(3)]
    shares = sorted(round(seconds / LOOK_SECONDS, 2) for seconds in spent)
    print(shares)
    expect(shares[-1] < 0.05 + 3 * shares[1], f"the idle nodes take {shares} of a core")
