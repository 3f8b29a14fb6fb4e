"""A restart that succeeds ends its file's stream and archive, though it adds no record."""

from lab import Lab, expect
from lab.netcdf_models import ARCHIVE, firsts, in_archive, launch

MEANS = (*ARCHIVE, "--archive-options", "--mean 4")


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
