"""A program that closes its files and ends with 0 has all its records saved, as in 0.6.0.

Its short last record is dropped, and the launch fails, if it ends by `exec`, or if a pool's worker
had a handler of its own for SIGTERM while it wrote.

Cause: `exec` releases the life sign's lock, and `LifeSign::Of` in layer/withheld.cpp sets its
handler only once, if SIGTERM then has the default.

Rule: neither an `exec` nor a program's use of signals counts as its failure.
"""

import pytest

from lab import Lab, expect, open_bug
from lab.netcdf_models import firsts, in_stream, launch

WRITES = """
def member():
    with create() as file:
        write(file, 0, 1)
        write(file, 1, 2, NAMES)
"""
ENDS = {
    "exec": "member()\nos.execv('/bin/true', ['true'])",
    "handler": """
import multiprocessing
def guarded():
    old = signal.signal(signal.SIGTERM, lambda *_: None)
    member()
    signal.signal(signal.SIGTERM, old)
    os.kill(os.getpid(), signal.SIGTERM)
worker = multiprocessing.Process(target=guarded)
worker.start()
worker.join()
""",
}


@open_bug("good_end_drops_a_short_record", by_chance=True)
@pytest.mark.parametrize("end", ENDS)
def test_good_end_drops_a_short_record(lab: Lab, trigger: bool, end: str) -> None:
    cluster = lab.up("--nodes", 3)
    ended = launch(f"NAMES = {'u' if trigger else 'uv'!r}" + WRITES + ENDS[end])
    saved = firsts(in_stream(cluster))
    expect((ended.code, saved) == (0, [1, 2]), f"exit code {ended.code}, and saved {saved}")
