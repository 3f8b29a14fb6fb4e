"""A rank that a declared group gains in the next job gets the imported backlog."""

from functools import partial

from lab import Lab, error_of, expect
from lab.models import hours


def test_added_analysis_rank_skips_backlog(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="job-1")
    hours(first, range(3), consumers={"analysis": 2}).detach()
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="job-2")
    second.sluice("import", "--from", "saved", "--keep-open").must()
    ranks = 3 if trigger else 2
    hours(second, range(3, 6), consumers={"analysis": ranks}).close()

    read: list[list[int]] = [[] for _ in range(ranks)]

    def analyse(rank: int) -> None:
        for step in second.connect().reader("ocean", "analysis", rank, ranks=ranks):
            read[rank] += [*(number for each in step.skipped for number in each), step.number]
            step.release()

    errors = [error_of(partial(analyse, rank)) for rank in range(ranks)]
    expect(
        not any(errors) and read == [list(range(6))] * ranks,
        f"the ranks ended with {errors}, having read {read}",
    )
