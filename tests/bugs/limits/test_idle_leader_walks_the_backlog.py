"""Behind thousands of unread steps, an idle leader has about as little to do as the other nodes."""

import time

from lab import Lab, expect
from lab.deep_backlogs import control_seconds, leave_backlog

STREAMS = 8
BACKLOG = 24_000
LOOK_SECONDS = 4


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
