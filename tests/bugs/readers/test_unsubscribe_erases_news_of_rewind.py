"""A declared group that unsubscribes is never told of a rewind, and keeps its results of the
discarded steps.

Trigger: the model declares a group that also subscribes, as every archive does and an ADIOS2 reader
with `Subscribe`. The stream is rewound by three steps or more, and the group unsubscribes before
the new model's first step, as a job's clean-up or `UnsubscribeOnClose` does. The model still
declares it, so it goes on reading, and gets steps 2 to 5 a second time with no error. An archive
keeps the discarded steps, and exits with 0.
Cause: src/core/rules/subscriptions.cpp (Apply(Unsubscribe)) takes a group for undeclared if no live
or remembered step names it, and a rewind has just discarded those. KeepOnlyRanks then drops its
news, and EndRetirements its retirement.
"""

from lab import Lab, expect, open_bug


@open_bug("unsubscribe_erases_news_of_rewind")
def test_unsubscribe_erases_news_of_rewind(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    cluster.sluice("subscribe", "s", "consumers").must()
    for step in range(6):
        cluster.put(step, b"old")
        assert cluster.gives(step, b"old")
        cluster.release(step).must()

    attempt = cluster.sluice("rewind", "s", 2).must().text.strip()
    if trigger:
        cluster.sluice("unsubscribe", "s", "consumers")
    cluster.put(2, b"new", "--attempt", attempt)

    told = cluster.sluice("next", "s", "--consumer", 0)
    expect(
        (told.code, told.text) == (5, "2\n"),
        f"a consumer that had read six steps was not told of the rewind: {told}",
    )
