"""A quota does not grow with every round of a chain of jobs whose clusters differ in size.

Promise (docs/export.md): an import raises quotas "to hold as much data as before".
Trigger: a job on three nodes is followed by one on six, and that by one on three again.
"""

from lab import MIB, Lab, expect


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


def test_quota_that_is_set_anew_is_raised_again(lab: Lab) -> None:
    narrow = lab.up("--nodes", 3)
    narrow.sluice("quota", "s", "--memory", "16MiB").must()
    narrow.sluice("export", "--to", "first").must()
    wide = lab.up("--nodes", 6, name="wide")
    wide.sluice("import", "--from", "first").must()
    wide.sluice("quota", "s", "--memory", "10MiB").must()
    wide.sluice("export", "--to", "second").must()

    narrow.sluice("quota", "s", "--remove").must()
    narrow.sluice("import", "--from", "first").must()
    expect(not narrow.status()["quotas"], "its own export has undone the removal")
    narrow.sluice("import", "--from", "second").must()
    (quota,) = narrow.status()["quotas"]
    expect(quota["memory_bytes"] > 10 * MIB, quota)
