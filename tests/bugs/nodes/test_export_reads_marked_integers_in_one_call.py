"""An export allows its time afresh for each batch, also when it looks for large integers."""

import numpy as np
import pytest

import sluice
from lab import MIB, Lab, declaration, expect, filled

COUNT = 20 * MIB


def test_export_reads_marked_integers_in_one_call(
    lab: Lab, trigger: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SLUICE_PACKING", "off")
    cluster = lab.up("--memory", "256MiB", "--flash", "2GiB", "--flash-rate", "12MiB")
    client = cluster.connect()
    ids = sluice.Array("id", "int64", COUNT, fill=-1 if trigger else None)
    with client.writer("s") as writer:
        values = np.random.default_rng(1).integers(0, 2**62, COUNT)
        writer.put(0, {"id": values}, sluice.Declaration([ids], consumers={"g": 1}))
    with client.writer("other") as writer:
        writer.put(0, filled(8 * COUNT), declaration(8 * COUNT))
    with client.writer("backlog") as writer:
        for step in range(12):
            writer.put(step, filled(32 * MIB, step), declaration(32 * MIB))
    cluster.await_status(
        lambda now: any(
            step["stream"] == "s" and not step["memory_bytes"] for step in now["buffers"]
        )
    )

    export = cluster.sluice("export", "s", "--to", "saved", "--threads", 1, "--wait", 3)
    expect(export.code == 0, export)
