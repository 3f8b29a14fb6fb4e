"""What a cluster held fits an identical one, in whatever order it came."""

from functools import partial
from itertools import count

import pytest
from moves import TRY_AGAIN, load, save

from lab import MIB, Lab, LocalCluster, declaration, error_of, expect, filled
from sluice.errors import BackpressureError


def fill(cluster: LocalCluster, stream: str, size: int) -> None:
    with cluster.connect() as client:
        writer = client.writer(stream)
        for step in count():
            put = partial(writer.put, step, filled(size), declaration(size), timeout=1)
            if isinstance(error_of(put), BackpressureError):
                client.abort(stream, step)
                return
            writer.put(step, filled(size), declaration(size))


def test_import_lacks_the_reserve(lab: Lab) -> None:
    """A stream that began behind a backlog had its step in the reserve for a lost host."""
    first = lab.up("--nodes", 5)
    fill(first, "ocean", 2 * MIB)
    first.connect().writer("ice").put(0, filled(14 * MIB), declaration(14 * MIB))
    save(first).must()
    loaded = load(lab.up("--nodes", 5, name="second"), "--wait", 20)
    expect(loaded.code == 0, loaded)


@pytest.mark.parametrize(("held", "saved"), [(0, 48), (0, 36), (16, 20)])
def test_an_export_that_cannot_fit_leaves_the_reserve(lab: Lab, held: int, saved: int) -> None:
    """A backlog of 27 steps fits, and 37 would fill the reserve too."""
    first, second = lab.up("--nodes", 7), lab.up("--nodes", 4, name="second")
    for cluster, stream, steps in ((first, "ocean", saved), (second, "ice", held)):
        with cluster.connect().writer(stream) as writer:
            for step in range(steps):
                writer.put(step, filled(2 * MIB), declaration(2 * MIB))
    save(first).must()
    assert load(second, "--wait", 2).code == TRY_AGAIN
    put = partial(second.connect().writer("results").put, 0, filled(8 * MIB), declaration(8 * MIB))
    expect(error_of(put) is None, "the import took a new stream's room")


def test_queue_limit_stalls_import(lab: Lab) -> None:
    """Steps that were put out of order passed their queue limit."""
    first = lab.up()
    writer = first.connect().writer("s")
    for step in (2, 3, 0, 1):
        writer.put(step, filled(8), declaration(8, queue_limit=2))
    save(first).must()
    loaded = load(lab.up(name="second"), "--wait", 20)
    expect(loaded.code == 0, loaded)
