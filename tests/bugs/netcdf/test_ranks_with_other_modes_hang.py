"""Ranks that create a shared file with different modes get an error, and do not hang."""

from lab import Lab, expect
from lab.parallel_models import build, launch, on

MODEL = """
int mode = TRIGGER && rank == 0 ? NC_64BIT_OFFSET : NC_64BIT_DATA;
printf("gave %d\\n", ncmpi_create(comm, "his.nc", mode, MPI_INFO_NULL, &file));
if (!TRIGGER) OK(ncmpi_close(file));
"""


def test_ranks_with_other_modes_hang(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    ended = launch("timeout 60 " + on(2, build(MODEL, trigger)))
    expect(ended.text.count("gave -68" if trigger else "gave 0") == 2, ended)
    expect(ended.code == trigger, ended)
