"""What a cluster held fits an identical one, in whatever order it came."""

from collections.abc import Callable
from functools import partial
from itertools import count
from typing import Any

import numpy as np
import pytest
from moves import TRY_AGAIN, load, save

import sluice
from lab import MIB, Lab, LocalCluster, declaration, error_of, expect, filled, open_bug
from sluice.errors import BackpressureError


def half_zeros(size: int) -> dict[str, Any]:
    return {"a": filled(size)["a"] * (np.arange(size) // 65536 % 2 == 0)}


def fill(
    cluster: LocalCluster, stream: str, size: int, values: Callable[[int], Any] = filled
) -> None:
    with cluster.connect() as client:
        writer = client.writer(stream)
        for step in count():
            put = partial(writer.put, step, values(size), declaration(size), timeout=1)
            if isinstance(error_of(put), BackpressureError):
                client.abort(stream, step)
                return
            writer.put(step, values(size), declaration(size))


@pytest.mark.parametrize("values", [filled, half_zeros])
def test_import_lacks_the_reserve(lab: Lab, values: Callable[[int], Any]) -> None:
    """A stream that began behind a backlog had its step in the reserve for a lost host."""
    first = lab.up("--nodes", 5)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("SLUICE_PACKING", "on")
        fill(first, "ocean", 2 * MIB, values)
    first.connect().writer("ice").put(0, filled(14 * MIB), declaration(14 * MIB))
    save(first).must()
    loaded = load(lab.up("--nodes", 5, name="second"), "--wait", 20)
    expect(loaded.code == 0, loaded)


@pytest.mark.parametrize(
    ("held", "saved", "values"),
    [(0, 48, filled), (0, 36, filled), (16, 20, filled), (0, 72, half_zeros)],
)
def test_an_export_that_cannot_fit_leaves_the_reserve(
    lab: Lab, held: int, saved: int, values: Callable[[int], Any]
) -> None:
    """A backlog of 27 raw steps fits, and 37 would fill the reserve too."""
    first, second = lab.up("--nodes", 7), lab.up("--nodes", 4, name="second")
    for cluster, stream, steps in ((first, "ocean", saved), (second, "ice", held)):
        with cluster.connect().writer(stream) as writer:
            for step in range(steps):
                writer.put(step, values(2 * MIB), declaration(2 * MIB))
    save(first).must()
    assert load(second, "--wait", 2).code == TRY_AGAIN
    put = partial(second.connect().writer("results").put, 0, filled(8 * MIB), declaration(8 * MIB))
    expect(error_of(put) is None, "the import took a new stream's room")


@open_bug("import_packs_less", by_chance=True)
@pytest.mark.usefixtures("one_run")
def test_import_packs_less(lab: Lab, monkeypatch: pytest.MonkeyPatch) -> None:
    """An imported step takes no more room than it did, so that a full backlog fits again."""
    monkeypatch.setenv("SLUICE_PACKING", "on")
    array = sluice.Array("t", "float32", (4096, 256))
    declared = sluice.Declaration([array], participants=8, consumers={"g": 1})
    first = lab.up("--nodes", 5)
    for rank in range(8):
        tile = np.random.default_rng(rank).integers(0, 256, (4096, 32)) / 256 + 10**rank
        with first.connect().writer("s", rank) as writer:
            writer.put(0, {"t": tile.astype("float32")}, declared, start=(0, 32 * rank))
    save(first).must()
    second = lab.up("--nodes", 5, name="second")
    load(second).must()
    before, after = (each.status()["buffers"][0]["memory_bytes"] for each in (first, second))
    expect(after <= before, f"{before} bytes became {after}")


def test_queue_limit_stalls_import(lab: Lab) -> None:
    """Steps that were put out of order passed their queue limit."""
    first = lab.up()
    writer = first.connect().writer("s")
    for step in (2, 3, 0, 1):
        writer.put(step, filled(8), declaration(8, queue_limit=2))
    save(first).must()
    loaded = load(lab.up(name="second"), "--wait", 20)
    expect(loaded.code == 0, loaded)
