"""A quota grows with every round of a chain of jobs whose clusters differ in size.

Promise (docs/export.md): an import raises quotas "to hold as much data as before".
Trigger: a job on three nodes is followed by one on six, and that by one on three again.
Cause: `HoldingAsMuch` in src/archive/stream_window.cpp scales a quota up for more parity, but not
down for less, and the next export saves it as if it had been set for the wider stripe.
"""

from lab import Lab, expect, open_bug


@open_bug("imports_raise_quota_without_bound")
def test_imports_raise_quota_without_bound(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    cluster.sluice("quota", "s", "--memory", "16MiB").must()
    cluster.put(0, b"unread")
    before = cluster.status()["quotas"]
    for job, nodes in enumerate(2 * [6 if trigger else 3, 3]):
        cluster.sluice("export", "--to", f"saved-{job}").must()
        cluster.kill()
        cluster = lab.up("--nodes", nodes, name=f"job-{job}")
        cluster.sluice("import", "--from", f"saved-{job}").must()
    after = cluster.status()["quotas"]
    expect(after == before, f"on three nodes again, {before} has become {after}")
