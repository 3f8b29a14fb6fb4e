"""The manual's cure for a mistyped group loses the group's whole backlog, if that group takes only
every Nth step.

Trigger: `sluice subscribe ocean mpas --every 6`, while the model and its analysis run.
docs/subscriptions.md says to subscribe the right name with `from_oldest`, and then to unsubscribe
the wrong one. The right name gets none of the held steps, though all that it would take are still
there, and the second command frees them. All exit with 0. `--arrays` does the same.
Cause: src/core/rules/subscriptions.cpp (Joining) takes any freed step for a gap, even one that the
new terms do not take.
"""

from lab import Lab, expect, open_bug
from lab.models import hours


@open_bug("mistyped_group_rescue_loses_backlog")
def test_mistyped_group_rescue_loses_backlog(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    every = 6 if trigger else 1
    cluster.sluice("subscribe", "ocean", "mpas", "--every", every).must()
    hours(cluster, range(24), consumers={"analysis": 1}).close()
    for step in client.reader("ocean", "analysis"):
        step.release()
    held = cluster.steps("ocean")
    assert held == list(range(0, 24, every))

    cluster.sluice("subscribe", "ocean", "maps", "--every", every, "--from-oldest").must()
    refused = cluster.sluice("unsubscribe", "ocean", "mpas").code != 0

    read = []
    for step in client.reader("ocean", "maps"):
        read.append(step.number)
        step.release()
    expect(
        read == held or refused,
        f"of the steps {held}, the right name got {read}, and {cluster.steps('ocean')} are left",
    )
