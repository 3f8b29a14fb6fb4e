"""After a power cut, hosts that were replaced do not keep the cluster from their replacements."""

from lab import Lab, expect

FOUNDERS = range(5)
OLD = (5, 6)
NEW = (15, 16)


def test_returning_hosts_hide_their_replacements(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(len(FOUNDERS), "--flash", "200MiB")
    cluster.start_all()
    for node in OLD:
        cluster.start(node)
    cluster.await_protected(7)
    for old, new in zip(OLD, NEW, strict=True):
        cluster.power_off(old)
        cluster.start(new, "--id", old, "--cluster", cluster.file)
        cluster.await_status(
            lambda now: now["protected"] and now["nodes"][old]["host"] == f"h{new}"  # noqa: B023
        )
    cluster.sluice("subscribe", "s", "g").must()  # This waits for the disks.

    cluster.power_off(*cluster.running())
    for node in (*FOUNDERS, *(OLD if trigger else ())):
        cluster.start(node)
    if trigger:
        cluster.await_refusal(*OLD)
    for node in NEW:
        cluster.start(node)
    expect(cluster.reaches(lambda now: now["quorum"], 30), cluster.status()["awaiting"])
