"""One rank of the analysis: analyse.py OUTPUT_FOLDER RANKS [RANK]. It needs no MPI.

Each rank summarizes a band of rows, whatever tiles it crosses. The bands then meet in a second
stream, from which rank 0 saves the results and draws them. Under srun, leave RANK out.
"""

import os
import sys
from contextlib import suppress
from pathlib import Path

import numpy as np
from picture import draw
from tides import FIELDS, Field, Sums, add, summarize

import sluice

NY, NX = 240, 360
FIRST_STEP = 0


def save(file: Path, sums: Sums) -> None:
    """Replaces the file whole, and returns once that is on the disk."""
    draft = file.with_suffix(".draft")
    with draft.open("wb") as out:
        np.savez(out, **sums)
        out.flush()
        os.fsync(out)
    draft.replace(file)
    folder = os.open(file.parent, os.O_RDONLY)
    os.fsync(folder)
    os.close(folder)


def add_up(reader: sluice.Reader, rows: slice, file: Path) -> Sums:
    """Reads this rank's part of each step, until the model closes the stream.

    A released step is gone, so the sums are saved first. A rank that is started again goes on from
    them, even if it had finished, and may be given the step that it saved last once more.
    """
    while True:
        try:
            return add_steps(reader, rows, file)
        except sluice.errors.RewoundError as error:
            if error.step == FIRST_STEP:
                file.unlink(missing_ok=True)
            elif file.exists() and np.load(file)["last"][0] >= error.step:
                sys.exit(f"{file} has steps that were taken back: rewind to step {FIRST_STEP}")


def add_steps(reader: sluice.Reader, rows: slice, file: Path) -> Sums:
    sums = dict(np.load(file)) if file.exists() else None
    for step in reader:
        if step.number == FIRST_STEP:
            sums = None  # They are an earlier run's.
        elif sums is None:
            sys.exit(f"the steps before {step.number} are gone, and {file} does not exist")
        place = np.array([step.number, step.attempt], np.float64)
        if sums is None or sums["last"][0] < step.number:
            sums = add(sums, step.read(dict.fromkeys(FIELDS, rows))) | {"last": place}
            save(file, sums)
        elif any(sums["last"] != place):
            sys.exit(f"{file} has the sums of another attempt at step {step.number}")
        step.release()
    if sums is None:
        sys.exit(f"no step is left to read, and {file} does not exist")
    return sums


def analyse(folder: Path, ranks: int, rank: int) -> None:
    client = sluice.connect()
    rows = slice(NY * rank // ranks, NY * (rank + 1) // ranks)
    file = folder / f"sums-{rank}.npz"
    band = summarize(add_up(client.reader("ocean", "analysis", rank, timeout=600), rows, file))

    layout = sluice.Declaration(
        [sluice.Array(name, np.float64, (NY, NX)) for name in band],
        participants=ranks,
        consumers={"report": 1},
    )
    # The name lets a second launch finish what the first began.
    with client.writer("summary", rank, run="analysis") as writer:
        writer.put(0, band, layout, start=(rows.start, 0))

    if rank == 0:
        finished = suppress(sluice.errors.AlreadyFreedError)  # By an earlier launch.
        with finished, client.reader("summary", "report").open(0) as step:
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
