"""`sluice forget` keeps an open stream whose consumer has yet to hear of a rewind."""

from lab import Lab, declaration, expect, filled


def test_forget_erases_news_of_rewind(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    for step in range(3):
        cluster.put(step, b"old")
        assert cluster.gives(step, b"old")
        cluster.release(step).must()
    client = cluster.connect()
    client.rewind("s", 1)
    for member in range(600):  # So that the stream goes dormant.
        client.close_stream(f"member-{member}")
    if trigger:
        cluster.sluice("forget").must()

    with cluster.connect().writer("s") as model:
        model.put(1, filled(8), declaration(8, consumers={"consumers": 1}))
    told = cluster.sluice("next", "s", "--consumer", 0)
    expect(
        (told.code, told.text) == (5, "1\n"),
        f"a consumer that had read three steps was not told of the rewind: {told}",
    )
