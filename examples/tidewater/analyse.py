"""One rank of the analysis: analyse.py OUTPUT_FOLDER RANKS [RANK]. It needs no MPI.

Each rank summarizes a band of rows, whatever tiles it crosses. The bands then meet in a second
stream, from which rank 0 saves the results and draws them. Under srun, leave RANK out.
"""

import os
import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from picture import draw
from tides import FIELDS, Field, summarize

import sluice

NY, NX = 240, 360


def bands(reader: sluice.Reader, rows: slice) -> Iterator[dict[str, Field]]:
    """This rank's part of each step, until the model closes the stream."""
    for step in reader:
        yield step.read(dict.fromkeys(FIELDS, rows))
        step.release()


def analyse(folder: Path, ranks: int, rank: int) -> None:
    client = sluice.connect()
    rows = slice(NY * rank // ranks, NY * (rank + 1) // ranks)
    band = summarize(bands(client.reader("ocean", "analysis", rank, timeout=600), rows))

    layout = sluice.Declaration(
        [sluice.Array(name, np.float64, (NY, NX)) for name in band],
        participants=ranks,
        consumers={"report": 1},
    )
    with client.writer("summary", rank) as writer:
        writer.put(0, band, layout, start=(rows.start, 0))

    if rank == 0:
        with client.reader("summary", "report").open(0) as step:
            report(step.read(), folder)
            step.release()


def report(results: dict[str, Field], folder: Path) -> None:
    np.savez(folder / "tidewater.npz", **results)
    draw(results["peak_speed"], results["depth"] == 0, folder / "tidewater.png")
    print(f"largest tidal range: {results['range'].max():.2f} m")
    print(f"fastest current: {results['peak_speed'].max():.2f} m/s")
    print(f"picture: {folder / 'tidewater.png'}")


if __name__ == "__main__":
    own_rank = sys.argv[3] if len(sys.argv) > 3 else os.environ["SLURM_PROCID"]
    analyse(Path(sys.argv[1]), int(sys.argv[2]), int(own_rank))
