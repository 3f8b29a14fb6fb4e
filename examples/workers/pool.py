"""Three workers share a model's twelve steps. One crashes, and another does its step.

It needs a running cluster in $SLUICE_CLUSTER, and writes its results to the current folder.
"""

import multiprocessing
import os
from contextlib import suppress
from pathlib import Path

import numpy as np

import sluice
from sluice import errors


def analyse(step: sluice.Step) -> None:
    mean = step["sst"][:].mean()
    if step.number == 5 and not Path("crashed").exists():
        Path("crashed").touch()
        os._exit(1)
    # A step may be done twice, so its result appears whole, under the step's own name.
    draft = Path(f"draft-{os.getpid()}")
    draft.write_text(f"{mean:g}")
    draft.replace(f"mean-{step.number:02}")


def work() -> None:
    for step in sluice.connect().worker("shelf", "means"):
        # If this process was paused for long, another may have taken the step.
        with suppress(errors.ConflictError, errors.AlreadyFreedError):
            analyse(step)
        with suppress(errors.ConflictError):
            step.release()


def run_model() -> None:
    layout = sluice.Declaration([sluice.Array("sst", "float32", (90, 180))])
    with sluice.connect().writer("shelf") as model:
        for number in range(12):
            model.put(number, {"sst": np.full((90, 180), number, np.float32)}, layout)


if __name__ == "__main__":
    workers = [multiprocessing.Process(target=work) for _ in range(3)]
    for worker in workers:
        worker.start()
    run_model()
    for worker in workers:
        worker.join()
    print("workers that crashed:", sum(worker.exitcode != 0 for worker in workers))
    print("means:", *(path.read_text() for path in sorted(Path().glob("mean-*"))))
