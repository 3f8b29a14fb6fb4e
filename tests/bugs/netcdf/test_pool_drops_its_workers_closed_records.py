"""A program that closes its files and ends with 0 has all its records saved.

The workers of `with multiprocessing.Pool()` each write a file whose last record lacks v, close it
and return their results. The pool ends its idle workers with SIGTERM, as it always does, and the
program ends with 0. Each worker's last record is dropped, and the launch fails with "closed as its
program failed". In 0.6.0 all was saved.

Cause: only the process that closed a short record can confirm it (Channel::Confirm).

Rule: the command's success confirms every record that was closed outside an exception or handler.
"""

from lab import Lab, expect, open_bug
from lab.netcdf_models import firsts, in_stream, launch


@open_bug("pool_drops_its_workers_closed_records")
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
