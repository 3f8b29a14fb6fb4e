"""Files that release 0.6.0 began, and whose notes do not say which elements a record has."""

import xarray

from lab import Lab, Outcome, expect, run
from lab.netcdf_models import command_of, firsts, in_stream
from lab.netcdf_models import launch as launch_python
from lab.parallel_models import build, launch, on, steps
from lab.releases import program_of

SHARED = r"""
  unsigned char cloud[N];
  int id;
  memset(cloud, 7, N);
  if (atoi(argv[1]) == 0) {
    create_with_depth();
    OK(ncmpi_redef(file));
    OK(ncmpi_def_var(file, "cloud", NC_UBYTE, 2, dims, &id));
    OK(ncmpi_enddef(file));
    OK(ncmpi_put_vara_float_all(file, OTHER, &x0, &nx, depth));
  } else {
    reopen();
  }
  for (int record = atoi(argv[1]); record < atoi(argv[2]); ++record) {
    put_record(record);
    OK(ncmpi_put_vara_uchar_all(file, OTHER + 1, start, count, cloud));
  }
  OK(ncmpi_close(file));
"""
HALF_OF_ONE_STEP = r"""
  int id = 0;
  const int half = atoi(argv[1]);
  if (half == 0) {
    OK(ncmpi_create(comm, "his.nc", NC_64BIT_DATA, MPI_INFO_NULL, &file));
    OK(ncmpi_def_dim(file, "x", N, dims));
    OK(ncmpi_def_var(file, "u", NC_FLOAT, 1, dims, &id));
    OK(ncmpi_enddef(file));
  } else {
    reopen();
  }
  compute(half);
  nx /= 2, x0 += half * nx;
  OK(ncmpi_put_vara_float_all(file, id, &x0, &nx, u));
  OK(ncmpi_sync(file));
  MPI_Barrier(comm);
  if (half == 0) MPI_Abort(comm, 5);
  OK(ncmpi_close(file));
"""


def old_launch(script: str, *options: object) -> Outcome:
    return launch(script, *options, program=program_of("0.6.0"))


def test_a_restart_over_records_of_0_6_0_that_are_not_whole(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3, program=program_of("0.6.0"))
    first = command_of("with create() as f: write(f, 0, 1, 'u'); write(f, 1, 2, 'u')")
    run(cluster.program, *first[1:]).must()
    cluster.upgrade()
    expect(launch_python("with reopen() as f: write(f, 1, 7, 'v')").code == 1, "u was blanked")
    ended = launch_python("with reopen() as f: write(f, 1, 5, 'u')")
    expect(ended.code == 0 and firsts(in_stream(cluster)) == [1, 5], ended)


def test_a_shared_file_of_0_6_0_goes_on_with_other_ranks(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3, program=program_of("0.6.0"))
    model, archive = build(SHARED, True), ("--archive", "out")
    old_launch(on(2, model, 0, 2), *archive).must()
    cluster.upgrade()
    for ranks, first, end in (3, 2, 2), (2, 2, 3), (3, 3, 4):
        ended = launch(on(ranks, model, first, end), *archive)
        expect(ended.code == 0, ended)
    saved = xarray.open_zarr("out/his.zarr")  # type: ignore[no-untyped-call]
    expect(saved["u"].values[:, 0].tolist() == [10, 11, 12, 13], saved)
    expect((saved["cloud"].values == 7).all(), saved)


def test_a_single_step_that_ranks_of_0_6_0_had_synced_in_part(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3, program=program_of("0.6.0"))
    model = build(HALF_OF_ONE_STEP, True)
    assert old_launch(on(2, model, 0)).code == 5
    cluster.upgrade()
    ended = launch(on(2, model, 1))
    expect(ended.code == 0 and steps(cluster) == [{"u": [10, 11]}], (ended, steps(cluster)))
