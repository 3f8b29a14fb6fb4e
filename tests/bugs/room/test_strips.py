"""Drawn fields that are packed in strips, read in every way, also around a node that is gone."""

import os
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray

import sluice
from lab import Lab, LocalCluster

TYPES = "i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8", "f2", "f4", "f8", "c8", "c16", "?"
ROWS = 47, 48, 49, 71, 72, 97, 127, 128, 360, 1021, 2048, 4097, 8192
FIRST_SEED = int(os.environ.get("SLUICE_STRIP_SEED", "0"))
SEEDS = range(FIRST_SEED, FIRST_SEED + len(TYPES))
FILL = 99
Field = NDArray[Any]


def draw(seed: int) -> tuple[sluice.Array, Field]:
    """It has land, and floats have NaNs. Their few bits are all kept."""
    random = np.random.default_rng(seed)
    dtype = np.dtype(TYPES[seed % len(TYPES)])
    row, rows = int(random.choice(ROWS)), int(random.integers(3, 60))
    levels = 2 + int(random.integers(500_000, 2_000_000)) // (dtype.itemsize * row * rows)
    z, y, x = np.indices((levels, rows, row))
    values = (x // 3 + y + z) % 50 + random.integers(0, 8, x.shape)
    field = (values > 25 if dtype.kind == "b" else values).astype(dtype)
    if dtype.kind != "b":
        field[(x // 11 + y // 5) % 4 == 0] = FILL
    if dtype.kind in "fc":
        field[random.random(x.shape) < 0.01] = np.nan
    keep_bits = 8 if dtype in ("f4", "f8") and random.random() < 0.5 else None
    fill = None if dtype.kind == "b" else FILL
    return sluice.Array("a", dtype, field.shape, fill=fill, keep_bits=keep_bits), field


def put(client: sluice.Client, seed: int) -> None:
    """In one put or two, from memory in either order, and sometimes by an index list."""
    random = np.random.default_rng([seed, 1])
    array, field = draw(seed)
    field = np.asarray(field, order="F" if random.random() < 0.3 else "C")
    declared = sluice.Declaration([array], consumers={"g": 1})
    with client.writer(str(seed)) as writer:
        if random.random() < 0.3:
            rows = random.permutation(field.shape[1])
            writer.put(0, {"a": field[:, rows]}, declared, start=(0, sluice.IndexList(rows), 0))
        elif random.random() < 0.5:
            cut = int(random.integers(1, field.shape[2]))
            writer.put(0, {"a": field[..., :cut]}, declared, start=(0, 0, 0), seal=False)
            writer.put(0, {"a": field[..., cut:]}, declared, start=(0, 0, cut))
        else:
            writer.put(0, {"a": field}, declared)


def draw_box(random: np.random.Generator, shape: tuple[int, ...]) -> list[slice]:
    """Its columns are few, and mostly at what may be a strip's edge."""
    box = [slice(*sorted(random.choice(size + 1, 2, replace=False))) for size in shape[:2]]
    box = [each if random.random() < 0.5 else slice(None) for each in box]
    strips = int(random.integers(2, 6))
    edge = int(random.integers(strips + 1)) * shape[2] // strips
    first = int(np.clip(edge - random.integers(3), 0, shape[2] - 1))
    return [*box, slice(first, min(first + int(random.choice([1, 2, 3, 40])), shape[2]))]


def check(client: sluice.Client, seed: int, random: np.random.Generator) -> None:
    array, field = draw(seed)
    with client.observer(str(seed)).open(0) as step:
        assert step["a"][...].tobytes() == field.tobytes(), seed
        for _ in range(10):
            z, y, x = box = tuple(draw_box(random, field.shape))
            picked = random.choice(field.shape[2], 4)
            every = slice(x.start, None, int(random.choice([2, 25, 64, -7])))
            indices: list[Any] = [box, (z, y, picked), (slice(None, None, 2), y, every), (z, 1)]
            for index in indices:
                assert step["a"][index].tobytes() == field[index].tobytes(), (seed, index)
            if array.dtype.kind != "c":
                values = field[box].astype(float)
                values = values[(values != FILL) & ~np.isnan(values)]
                found = step["a"].statistics(box)
                assert found.count == values.size, (seed, box)
                if values.size > 0:
                    assert (found.min, found.max) == (values.min(), values.max()), (seed, box)
                    assert found.mean == pytest.approx(values.mean(), rel=1e-12), (seed, box)


def check_all(cluster: LocalCluster, turn: int) -> None:
    with cluster.connect() as client:
        for seed in SEEDS:
            check(client, seed, np.random.default_rng([seed, 2, turn]))


def test_strips_are_read_exactly(lab: Lab, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SLUICE_PACKING", "on")
    cluster = lab.up("--nodes", 5, "--memory", "256MiB")
    with cluster.connect() as client:
        for seed in SEEDS:
            put(client, seed)
    cluster.await_protected(5)
    buffers = cluster.connect().status().buffers
    assert sum(each.memory_bytes for each in buffers) < sum(each.written_bytes for each in buffers)
    check_all(cluster, 0)
    cluster.kill(4)
    check_all(cluster, 1)
