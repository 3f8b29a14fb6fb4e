"""A stub reads as its original file, also if its archive has other records under the same numbers.

Three jobs, each with a cluster of its own, write his.nc. The first writes records 0 to 9. The
second restarts from a checkpoint, and writes 5 to 9 again with other values. The third appends.
"""

import re

from lab import Lab, Outcome, expect
from lab.dated_models import leg, read_after_the_job

ARCHIVE = ("--archive", "out")
REPLACE = (*ARCHIVE, "--archive-options", "--replace")
OVERWRITTEN = [0, 1, 2, 3, 4, 105, 106, 107, 108, 109, 210, 211]


def job(lab: Lab, name: str, first: int, end: int, plus: int, *options: str) -> Outcome:
    cluster = lab.up("--nodes", 3, name=name)
    ended = leg(first, end, plus, *options)
    cluster.sluice("down", "--dir", cluster.folder, "--discard").must()
    return ended


def test_stub_gives_records_that_were_overwritten(lab: Lab, trigger: bool) -> None:
    """The second job has no archive, so the third is refused until its user accepts that."""
    job(lab, "first", 0, 10, 0, *ARCHIVE).must()
    job(lab, "second", 5, 10, 100, *(("--consumers", "maps") if trigger else REPLACE)).must()
    third = job(lab, "third", 10, 12, 200, *ARCHIVE)
    if trigger:
        expect(third.code != 0 and "lacks 5 of the model's records" in third.err, third)
        advice = re.findall(r"add (.*?) to --archive-options", third.err)[0]
        third = job(lab, "fourth", 10, 12, 200, *ARCHIVE, "--archive-options", advice)
    third.must()
    got = read_after_the_job("his.nc")
    assert trigger or got is not None
    expect(got in (OVERWRITTEN, None), f"the stub gives {got}, and the file has {OVERWRITTEN}")


def test_leg_that_its_archive_would_refuse(lab: Lab, trigger: bool) -> None:
    """It is refused at its first record, discards nothing, and works as it is advised."""
    job(lab, "first", 0, 10, 0, *ARCHIVE).must()
    if trigger:
        second = job(lab, "second", 5, 10, 100, *ARCHIVE)
        expect(second.code != 0 and "add --replace to --archive-options" in second.err, second)
        expect(read_after_the_job("his.nc") == list(range(10)), "the refused leg changed the stub")
    job(lab, "again", 5, 10, 100, *REPLACE).must()
    job(lab, "third", 10, 12, 200, *ARCHIVE).must()
    got = read_after_the_job("his.nc")
    expect(got == OVERWRITTEN, f"the stub gives {got}, and the file has {OVERWRITTEN}")
