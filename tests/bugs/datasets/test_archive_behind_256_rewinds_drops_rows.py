"""An archive that comes back after many rewinds which discarded nothing."""

import numpy as np
import pytest
import zarr

import sluice
from lab import Lab, expect

SAVED = 10


@pytest.mark.parametrize("options", [(), ("--replace",)], ids=["plain", "replace"])
def test_archive_behind_256_rewinds_drops_rows(
    lab: Lab, trigger: bool, options: tuple[str, ...]
) -> None:
    """After rewinds, even while it was down, exactly the discarded rows leave an archive.

    Before each step the stream is rewound to that step, which discards nothing. The archive saves
    steps 0 to 9, and is then down for 256 more, which another group has yet to read.
    """
    cluster = lab.up()
    declared = sluice.Declaration(
        [sluice.Array("u", "int64", (4,), dims=("x",))], consumers={"archive": 1, "maps": 1}
    )

    def leg(steps: range) -> None:
        with cluster.connect() as client:
            for step in steps:
                if step > 0:
                    client.rewind("s", step)
                writer = client.writer("s")
                writer.put(step, {"u": np.full(4, step)}, declared)
                writer.detach()
            client.close_stream("s")

    end = SAVED + (256 if trigger else 200)
    leg(range(SAVED))
    cluster.sluice("archive", "--to", "out", "s").must()
    leg(range(SAVED, end))
    again = cluster.sluice("archive", "--to", "out", *options, "s")
    rows = zarr.open("out", "r")["step"][:].tolist()
    expect(
        again.code == 0 and rows == [*range(end)],
        f"the archive has {len(rows)} of {end} rows, {rows[:4]} and so on: {again.err}",
    )
