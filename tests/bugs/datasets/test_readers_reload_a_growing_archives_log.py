"""Reading an archive that is still being written."""

from pathlib import Path

import numpy as np
import xarray

import sluice
from lab import KIB, SLUICE, Lab, expect, wait_until

ROWS = 3000
READS = 20


def bytes_read() -> int:
    return int(Path("/proc/self/io").read_text().split()[1])


def test_readers_reload_a_growing_archives_log(lab: Lab, trigger: bool) -> None:
    """A read costs the same whether or not the archive is at work.

    An archive has 3,000 rows, and gains a step between each two reads of one row.
    """
    cluster = lab.up()
    declared = sluice.Declaration(
        [sluice.Array("u", "float32", (16,), dims=("x",))], consumers={"archive": 1}
    )
    log = Path("out/.sluice/log/steps.jsonl")
    with (lab.folder / "archive.log").open("wb") as told:
        lab.spawn(SLUICE, "archive", "--to", "out", "s", stdout=told)

    def await_saved(step: int) -> None:
        wait_until(lambda: f"step {step}:" in Path("archive.log").read_text(), f"step {step}")

    with cluster.connect() as client, client.writer("s") as writer:
        for step in range(ROWS):
            writer.put(step, {"u": np.full(16, step, "float32")}, declared)
        await_saved(ROWS - 1)
        field = xarray.open_dataset("out", engine="sluice", cache=False)["u"]
        assert field[0].values[0] == 0
        taken = 0
        for row in range(READS):
            if trigger:
                writer.put(ROWS + row, {"u": np.zeros(16, "float32")}, declared)
                await_saved(ROWS + row)
            before = bytes_read()
            assert field[row].values[0] == row
            taken += bytes_read() - before
    size = log.stat().st_size
    expect(
        taken / READS < size / 4,
        f"each read of 64 bytes took in {taken // READS // KIB} KiB; the log has {size // KIB}",
    )
