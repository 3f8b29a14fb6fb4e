"""After `recover --gone`, a rewind prints an attempt that no earlier rewind has printed."""

from lab import Lab, expect


def test_attempt_is_given_out_twice(lab: Lab, trigger: bool) -> None:
    """Without the trigger the two survivors go down only after the first rewind."""
    cluster = lab.nodes(5)
    cluster.start_all()
    cluster.put(0, b"first")
    cluster.release(0).must()
    cluster.await_protected(5)

    if trigger:
        cluster.kill(3, 4)
    old = int(cluster.sluice("rewind", "s", 1).must().out)
    cluster.put(1, b"old 1", "--attempt", old)
    if not trigger:
        cluster.await_protected(5)
        cluster.kill(3, 4)

    cluster.wipe(0, 1, 2)
    for node in 3, 4:
        cluster.start(node)
    cluster.await_status(lambda now: sum(node["up"] for node in now["nodes"]) == 2)
    cluster.sluice("recover", "--accept-loss", "--gone", "0,1,2").must()
    for node in 5, 6:
        cluster.start(node)
    assert cluster.try_put(2, b"old 2", "--attempt", old).code != 0

    new = int(cluster.sluice("rewind", "s", 1).must().out)
    stale = cluster.try_put(2, b"old 2", "--attempt", old)
    fresh = cluster.try_put(2, b"new 2", "--attempt", new)
    got = cluster.sluice("get", "s", 2, "--observe", "-o", "-").out
    expect(
        new != old and stale.code != 0 and fresh.code == 0,
        f"the rewinds printed {old} and {new}; the old script's put exits with {stale.code}, the "
        f"new one's with {fresh.code}, and step 2 is {got!r}",
    )
