"""`status` says why the loss of a host is not covered, if no node's state shows it."""

from lab import MIB, Lab, expect, noise


def test_wide_stripes_are_unprotected_without_reason(lab: Lab, trigger: bool) -> None:
    """A step has stripes of 3+1, and only three of five nodes stay."""
    cluster = lab.nodes(5)
    cluster.start_all()
    cluster.put(0, noise(6 * MIB, 0))
    for node in (4, 3) if trigger else (4,):
        cluster.await_protected()
        cluster.wipe(node)
        cluster.sluice("remove", node).must()
    assert cluster.gives(0, noise(6 * MIB, 0))

    if not trigger:
        cluster.await_protected()
    explains = cluster.reaches(
        lambda now: now["protected"] or "add a host" in now["host_exposure"], 5
    )
    expect(explains, cluster.sluice("status").text)
