"""An export fails if a whole array of 64-bit integers with a mark takes longer to read than --wait.

The step is on flash whose rate is capped. Each of its chunks is read well within --wait, and all of
them are not. With the default of 60 s, the same takes an array of a minute's worth of flash.

Right: the export exits with 0, as it does if the array has no fill value. Got: it exits with 75,
"the call did not finish in time". A repeat succeeded here, since the step had come back into memory
meanwhile. The look at the values is new in 0.6.0.

Cause: HasLargeIntegers in src/archive/large_integers.cpp asks for the statistics of the whole array
in one call, whose timeout is --wait. ExamineTimes in missing_times.cpp does the same for times.
Each --part does it again.

Rule: every call that reads a step's values for an export reads at most one batch.
"""

import numpy as np
import pytest

import sluice
from lab import MIB, Lab, declaration, expect, filled, open_bug

COUNT = 20 * MIB


@open_bug("export_reads_marked_integers_in_one_call")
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
