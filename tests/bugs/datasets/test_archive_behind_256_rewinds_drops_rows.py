"""An archive that comes back after many rewinds which discarded nothing."""

import numpy as np
import pytest
import zarr

import sluice
from lab import Lab, expect, open_bug

SAVED = 10


@open_bug("archive_behind_256_rewinds_drops_rows")
@pytest.mark.parametrize("options", [(), ("--replace",)], ids=["plain", "replace"])
def test_archive_behind_256_rewinds_drops_rows(
    lab: Lab, trigger: bool, options: tuple[str, ...]
) -> None:
    """After rewinds, even while it was down, exactly the discarded rows leave an archive.

    Before each step the stream is rewound to that step, which discards nothing. The netCDF layer
    does just that for dated files whose fixed values differ. The archive saves steps 0 to 9, and is
    then down, or behind, for 256 more. Another group has yet to read any. The archive should go on,
    and have every step. It exits with 1 for ever instead: "a rewind would remove steps 1 to 9 ...
    If it is this run's, give --replace". With --replace it takes those rows out of the store, and
    says that it has missed them. It has released them, so they never come again, and `sluice prune`
    deletes what was set aside. With 200 rewinds, or if the other group keeps up, all is well.

    Cause: src/archive/series/ruling.cpp, Court::FollowRewindsSince, calls core::FirstToDiscard on
    the stream's portable record. That bounds the oldest rewind, which stands for all earlier ones,
    by Stream::End. But the portable record has no live steps, so its End is that of the freed ones.

    Rule: what is computed from a portable record takes the stream's end from the image. And a row
    whose step is still live, with the same fingerprint, was not discarded.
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
