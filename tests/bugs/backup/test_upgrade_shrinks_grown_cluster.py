"""A grown cluster holds as large a step after an upgrade as before it."""

from lab import MIB, SLUICE, Lab, expect, noise, release


def test_upgrade_shrinks_grown_cluster(lab: Lab, trigger: bool) -> None:
    old = release("0.4.0") / "bin/sluice"
    cluster, data = lab.nodes(8, program=old), noise(60 * MIB, 1)
    for node, host in enumerate("aaaabbbb"):
        cluster.start(node, "--host", host)
    cluster.await_protected(8)
    cluster.start(8, "--host", "c")
    cluster.await_protected(9)
    cluster.put(0, data)
    cluster.release(0).must()
    cluster.sluice("close", "s").must()

    cluster.stop()
    cluster.program = SLUICE if trigger else old
    for node in range(9):
        cluster.start(node)
    cluster.reaches(lambda now: now["protected"], 20)
    put = cluster.try_put(0, data, wait=30, stream="next")
    expect(put.code == 0, f"the same step no longer fits: {put}")
