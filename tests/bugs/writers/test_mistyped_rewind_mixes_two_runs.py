"""With no rewind, a new run with other values does not finish a crashed run's step."""

from functools import partial
from typing import Any

import numpy as np

import sluice
from lab import Lab, error_of, expect

LAYOUT: dict[str, Any] = {"participants": 2, "consumers": {"analysis": 1}, "fill_timeout": 2}


def test_mistyped_rewind_mixes_two_runs(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    crashed = lab.rank(f"""
        writers = [client.writer("ocean", rank, run="launch 1") for rank in range(2)]
        layout = sluice.Declaration([sluice.Array("sst", "float32", (2,))], **{LAYOUT})
        writers[1].put(36, {{"sst": np.array([1], np.float32)}}, layout, start=(1,))
        print("put")
        time.sleep(600)
    """)
    crashed.kill()
    cluster.await_status(lambda now: [step["state"] for step in now["buffers"]] == ["incomplete"])
    if cluster.sluice("rewind", "ocaen" if trigger else "ocean", 36).code != 0:
        cluster.sluice("rewind", "ocean", 36).must()

    client = cluster.connect()
    layout = sluice.Declaration([sluice.Array("sst", "float32", (2,))], **LAYOUT)
    writers = [client.writer("ocean", rank, run="launch 2") for rank in range(2)]
    for rank in (1, 0):
        error_of(
            partial(
                writers[rank].put,
                36,
                {"sst": np.array([2], np.float32)},
                layout,
                start=(rank,),
                timeout=10,
            )
        )

    got: list[float] = []
    reader = client.reader("ocean", "analysis", timeout=10)
    error_of(lambda: got.extend(reader.next()["sst"][:].tolist()))
    expect(
        got == [2, 2] or (trigger and not got),
        f"the reader got {got}, where the old run put 1 and the new one 2",
    )
