"""A program that closes its files and ends with 0 has all its records saved.

That holds for a short last record of a worker that its pool ends with SIGTERM. It does not for that
of a process that then fails by itself, whatever the command's exit code is.
"""

import pytest

from lab import Lab, expect
from lab.netcdf_models import ARCHIVE, firsts, in_archive, in_stream, launch

CHILD = """
import multiprocessing
def member():
    with create() as file:
        write(file, 0, 1)
        write(file, 1, 2, "u")
    {end}
child = multiprocessing.Process(target=member)
child.start()
child.join()
{then}
"""
TERMINATED = "os.kill(os.getpid(), signal.SIGTERM)"


def test_pool_drops_its_workers_closed_records(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    ended = launch(f"""
        import multiprocessing
        def member(path):
            with create(path) as file:
                write(file, 0, 1)
                write(file, 1, 2, {"u" if trigger else "uv"!r})
        with multiprocessing.Pool(1) as pool:
            pool.map(member, ["his.nc"])
    """)
    saved = firsts(in_stream(cluster))
    expect((ended.code, saved) == (0, [1, 2]), f"exit code {ended.code}, and saved {saved}")


def test_terminated_workers_record_is_archived_and_continued(lab: Lab) -> None:
    lab.up("--nodes", 3, name="first")
    launch(CHILD.format(end=TERMINATED, then="assert child.exitcode == -15"), *ARCHIVE).must()
    lab.up("--nodes", 3, name="second")
    launch("with reopen() as file: write(file, len(file['time']), 3)", *ARCHIVE).must()
    expect(in_archive()[:, 0].tolist() == [1, 2, 3], in_archive())


def test_parent_reads_its_terminated_workers_record(lab: Lab) -> None:
    lab.up("--nodes", 3)
    reads = "print([netCDF4.Dataset('his.nc')[name][:].max() for name in ('u', 'depth')] == [2, 5])"
    ended = launch(CHILD.format(end=TERMINATED, then=reads))
    expect((ended.code, ended.text.strip()) == (0, "True"), ended)


@pytest.mark.parametrize(
    ("end", "then"),
    [("crash()", ""), ("os._exit(1)", ""), ("crash()", "reopen().close()"), (TERMINATED, "1 / 0")],
)
def test_short_record_of_a_failure_is_not_delivered(lab: Lab, end: str, then: str) -> None:
    cluster = lab.up("--nodes", 3)
    ended = launch(CHILD.format(end=end, then=then))
    saved = firsts(in_stream(cluster))
    expect(ended.code != 0 and saved == [1], f"exit code {ended.code}, and saved {saved}")
