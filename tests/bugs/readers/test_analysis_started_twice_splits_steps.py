"""Two running programs that are the same consumer share its steps out at random, and each ends
cleanly with a mean of only some.

Trigger: the recipe "Add analysis" is copied into a second program with its group's name unchanged,
or a slow analysis is started again while the old one still runs. A writer in that position gets
`fenced`. A reader gets an error only if the other happens to release the very step that it is about
to read. docs/subscriptions.md says only that two jobs of one size "are the same consumers".
Cause: src/core/steps/verdicts.cpp (NextToRead) passes over a step that this consumer has released,
whichever client did so. A consumer's rank has no owner.
"""

from lab import Lab, error_of, expect, open_bug
from lab.models import hours


@open_bug("analysis_started_twice_splits_steps", "adios2_second_reader_ends_early")
def test_analysis_started_twice_splits_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    groups = ["maps", "maps" if trigger else "means"]
    clients = [cluster.connect() for _ in groups]
    for client, group in zip(clients, groups, strict=True):
        client.subscribe("ocean", group)
    hours(cluster, range(6)).close()
    loops = [
        iter(client.reader("ocean", group)) for client, group in zip(clients, groups, strict=True)
    ]
    read: list[list[int]] = [[], []]

    def take_turns() -> None:
        for turn in range(14):
            if (step := next(loops[turn % 2], None)) is not None:
                read[turn % 2].append(step.number)
                step.release()

    error = error_of(take_turns)
    expect(
        error is not None or read == [list(range(6))] * 2, f"both ended cleanly, having read {read}"
    )
