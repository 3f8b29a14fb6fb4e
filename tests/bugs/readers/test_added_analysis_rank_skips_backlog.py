"""When a declared group has more ranks in the next job, its new rank silently skips the imported
steps, so part of each is freed unread.

Trigger: analysis fell behind, so the site gives it another rank in the next job, or at a restart.
Each rank reads its band, as in examples/tidewater/analyse.py. The old ranks read their narrower
bands of the backlog and free it, and the new rank begins after it and ends cleanly. Had it called
before the model's first declaration, it would have got `invalid_argument`. Subscribed groups are
protected from just this.
Cause: src/core/steps/verdicts.cpp (NextToRead) passes over a step that names the group with fewer
ranks, once any step has named the rank.
"""

from functools import partial

from lab import Lab, error_of, expect, open_bug
from lab.models import hours


@open_bug("added_analysis_rank_skips_backlog")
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
        for step in second.connect().reader("ocean", "analysis", rank):
            read[rank] += [*(number for each in step.skipped for number in each), step.number]
            step.release()

    errors = [error_of(partial(analyse, rank)) for rank in range(ranks)]
    expect(
        any(errors) or read == [list(range(6))] * ranks,
        f"every rank ended cleanly, having read {read}",
    )
