"""A declared group that unsubscribes is still told of a rewind."""

from lab import Lab, expect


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
