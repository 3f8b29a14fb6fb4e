"""Adding or draining nodes still ends a running model with `too_large`, if its stream has a quota.

Promise: the nodes can be changed under a running model (docs/cluster.md), and pressure gives only
delays and retryable errors.
Trigger: steps of 20 MiB under a cap of 28 MiB. Three larger nodes join eight, and stripes go from
8+1 to mirrors. Or two of six nodes are drained, and neither drain is refused.
Cause: `PolicyFor` in src/core/cluster/room.cpp narrows the stripes whenever that holds a sixteenth
more, and `StreamsTooLargeToGoOn` in src/core/windows/price.cpp judges a drain by memory alone.
Neither looks at caps, with which `CheckWindowFits` compares the new price.
"""

from functools import partial

from lab import MIB, Lab, Nodes, declaration, error_of, expect, filled
from sluice import Writer

STEP, CAP = 20 * MIB, 28 * MIB


def start_model(cluster: Nodes) -> Writer:
    cluster.start_all()
    cluster.sluice("quota", "s", "--memory", CAP).must()
    client = cluster.connect()
    model = client.writer("s")
    model.put(0, filled(STEP), declaration(STEP))
    client.reader("s", "g").next().release()
    return model


def expect_next_step(model: Writer) -> None:
    error = error_of(partial(model.put, 1, filled(STEP), declaration(STEP), timeout=30))
    expect(error is None, error)


def test_join_ends_model_under_quota(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(8)
    model = start_model(cluster)
    for node in range(8, 11):
        cluster.start(node, "--memory", "256MiB" if trigger else "64MiB")
    cluster.await_protected(11)
    expect_next_step(model)


def test_drain_ends_model_under_quota(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(6)
    model = start_model(cluster)
    if not trigger:
        cluster.sluice("quota", "s", "--remove").must()
    for node in (5, 4):
        cluster.sluice("drain", node)  # It may be refused.
    expect_next_step(model)
