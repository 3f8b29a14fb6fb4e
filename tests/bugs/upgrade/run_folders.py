"""Models whose run folders record_run_folders.py has recorded. Each was in /mnt/runs/NAME."""

import os
from pathlib import Path

from stored_clusters import HOME

from lab import Outcome, netcdf_models, parallel_models

RUNS = HOME / "runs"
ARCHIVE = ("--archive", "out")
DATED = "stream = his"

TILES = """
def go(number):
    with {opening} as file:
        for record, time in {records}.items():
            write(file, record, time)
sys.exit(in_turn(lambda: go(1), lambda: go(0)))
"""
SHARED = r"""
  const int first = atoi(argv[1]), end = atoi(argv[2]);
  if (first > 0) reopen(); else create_with_depth();
  if (first == 0) OK(ncmpi_put_vara_float_all(file, OTHER, &x0, &nx, depth));
  if (records() != first) MPI_Abort(MPI_COMM_WORLD, 4);
  for (int record = first; record < end; ++record) put_record(record);
  OK(ncmpi_close(file));
"""


def enter(name: str) -> None:
    (RUNS / name).mkdir(parents=True, exist_ok=True)
    os.chdir(RUNS / name)


def tiles(records: dict[int, int], *, creates: bool) -> Outcome:
    opening = "tile(number)" if creates else "reopen(f'his_{number:04}.nc')"
    return netcdf_models.launch(TILES.format(opening=opening, records=records), *ARCHIVE)


def shared(first: int, end: int) -> Outcome:
    folder = Path.cwd()
    os.chdir(HOME)
    model = parallel_models.build(SHARED, trigger=True)
    os.chdir(folder)
    return parallel_models.launch(parallel_models.on(2, model, first, end), *ARCHIVE)
