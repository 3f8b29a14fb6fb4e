"""An archive notices a flipped bit in a chunk that it is to go on with."""

from pathlib import Path

import numpy as np

import sluice
from lab import Lab, Outcome, expect, noise
from lab.archives import opened

ROW = noise(256)


def test_archive_carries_on_over_flipped_bit(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()

    def archive(step: int) -> Outcome:
        with cluster.connect().writer("s") as model:
            model.put(
                step,
                {"a": np.frombuffer(ROW, "uint8")},
                sluice.Declaration([sluice.Array("a", "uint8", len(ROW))]),
            )
        return cluster.sluice("archive", "s", "--to", "out", "--threads", 2)

    archive(0).must()
    (chunk,) = (path for path in Path("out/a").rglob("[0-9]*") if path.is_file())
    stored = bytearray(chunk.read_bytes())
    stored[stored.index(ROW[100:108])] ^= int(trigger)
    chunk.write_bytes(stored)

    done = archive(1)
    expect(
        (trigger and done.code != 0) or opened("out")["a"].values[0].tobytes() == ROW,
        f"step 0 has a wrong value after {done}",
    )
