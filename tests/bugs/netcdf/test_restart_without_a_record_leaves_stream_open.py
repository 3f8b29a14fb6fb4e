"""A restart that succeeds, but has no further record for one of its files.

A model is killed after the last record of a file, as it is when that file is written less often
than the checkpoints. Its restart opens the file, adds nothing and succeeds. The stream should end,
and the archive should be complete. Instead `sluice run` exits with 0, the stream stays open for
good, so that its consumers wait for ever, and no archive is run. Here the last mean, of records 5
and 6, is not in the store. Records that the first launch's archive had not reached stay unarchived
too, and go with the cluster.

Cause: a stream is announced only by `Outlet::Open` (bindings/netcdf/layer/outlet.cpp), at the first
record that leaves, and `Attendant::Finish` (apps/run_netcdf.cpp) ends and archives only those.

Rule: announce the stream of every stub that a launch opens for writing, and that of a record which
is passed over as a repeat.
"""

from lab import Lab, expect, open_bug
from lab.netcdf_models import ARCHIVE, firsts, in_archive, launch

MEANS = (*ARCHIVE, "--archive-options", "--mean 4")


@open_bug("restart_without_a_record_leaves_stream_open")
def test_restart_without_a_record_leaves_stream_open(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    assert launch(f"leg(range(1, {7 if trigger else 6})); crash()", *MEANS).code == 137
    restart = """
        with reopen() as file:
            for record in range(len(file.dimensions["time"]), 6):
                write(file, record, record + 1)
    """
    launch(restart, *MEANS).must()
    (stream,) = cluster.status()["streams"]
    means = firsts(in_archive())
    expect(
        (stream["closed"], means) == (True, [2.5, 5.5]),
        f"the launch succeeded, `closed` is {stream['closed']}, and the means are {means}",
    )
