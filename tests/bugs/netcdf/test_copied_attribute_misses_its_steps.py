"""A step has the attributes that ncmpi_copy_att gave its file before the record."""

from lab import Lab, expect
from lab.parallel_models import build, launch, on, plainly

BODY = r"""
  int source, zero = 0;
  OK(ncmpi_create(comm, "source.nc", 0, MPI_INFO_NULL, &source));
  OK(ncmpi_put_att_int(source, NC_GLOBAL, "cycle", NC_INT, 1, &zero));
  OK(ncmpi_enddef(source));
  define();
  OK(ncmpi_copy_att(source, NC_GLOBAL, "cycle", file, NC_GLOBAL));
  OK(ncmpi_enddef(file));
  for (int record = 0; record < 3; ++record) {
    OK(ncmpi_put_att_int(TRIGGER ? source : file, NC_GLOBAL, "cycle", NC_INT, 1, &record));
    if (TRIGGER) OK(ncmpi_copy_att(source, NC_GLOBAL, "cycle", file, NC_GLOBAL));
    put_record(record);
    OK(ncmpi_sync(file));
  }
  OK(ncmpi_close(source));
  OK(ncmpi_close(file));
"""


def test_copied_attribute_misses_its_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    plainly(script).must()
    launched = launch(script)
    with cluster.connect() as client:
        observer = client.observer(str(lab.folder / "his.nc"))
        cycles = [int(observer.open(number).attrs["cycle"]) for number in observer.steps()]
    expect(cycles == [0, 1, 2] and launched.code == 0, (cycles, launched))
