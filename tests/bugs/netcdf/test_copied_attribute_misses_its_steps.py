"""Each record is a step with the global attributes.

Before each record a model copies an attribute from a real file with ncmpi_copy_att, in data mode,
which PnetCDF allows if it does not grow. The steps should have 0, 1 and 2, as they do with
ncmpi_put_att. They have 0, 0 and 0, and the launch fails, since the file "changed its attributes or
variables after its last record had left", which it did not.

Cause: PnetCDF gives that call to the driver of the file that it copies from, so nothing calls
File::NoteDefinition before `Close` (format/pnetcdf.cpp).

Rule: before a record leaves, learn whether the header has changed by any way.
"""

from lab import Lab, expect, open_bug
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


@open_bug("copied_attribute_misses_its_steps")
def test_copied_attribute_misses_its_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    plainly(script).must()
    launched = launch(script)
    with cluster.connect() as client:
        observer = client.observer(str(lab.folder / "his.nc"))
        cycles = [int(observer.open(number).attrs["cycle"]) for number in observer.steps()]
    expect(cycles == [0, 1, 2] and launched.code == 0, (cycles, launched))
