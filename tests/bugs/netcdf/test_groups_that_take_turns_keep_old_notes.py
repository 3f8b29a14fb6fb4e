"""Groups of ranks may take turns at a file, or at the dated files of one stream.

The write groups of UFS and the quilt servers of WRF do so.
"""

from pathlib import Path

from lab import SLUICE, Lab, expect, run
from lab.parallel_models import OPEN_MPI, PNETCDF, build, launch, on, plainly, real_records, steps

TURNS = r"""
  MPI_Comm own;
  const int group = rank / 2;
  MPI_Comm_split(MPI_COMM_WORLD, group, rank, &own);
  use(own);
  for (int turn = 0; turn < 4; ++turn) {
    if (group == (TRIGGER ? turn % 2 : turn / 2)) {
      TURN
      OK(ncmpi_close(file));
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
"""
APPEND = "if (turn > 0) reopen(); else create(); put_record(records());"
DATED = r"""
      sprintf(path, "his_%d.nc", turn);
      create();
      compute(turn);
      start[0] = 0;
      OK(ncmpi_put_vara_double_all(file, TIME, start, count, &now));
      put_fields();
"""


def test_groups_that_take_turns_keep_old_notes(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(4, build(TURNS.replace("TURN", APPEND), trigger))
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0, launched)
    expect(steps(cluster) == real_records(), steps(cluster))


def test_groups_that_take_turns_at_dated_files(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    frame = "char path[20];\n" + PNETCDF.replace('"his.nc"', "path")
    model = build(TURNS.replace("TURN", DATED), trigger, frame=frame)
    Path("rules").write_text("[his_*.nc]\nstream = history\n")
    words = ["--netcdf-rules", "rules", "--consumers", "test", "--", *on(4, model).split()]
    launched = run(SLUICE, "run", *words, env=OPEN_MPI)
    expect(launched.code == 0, launched)
    expect(cluster.steps("history") == [0, 1, 2, 3], cluster.steps("history"))
