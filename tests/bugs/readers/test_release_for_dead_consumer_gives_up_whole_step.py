"""A release for a consumer that died of `incomplete` takes no complete step from its group."""

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import IncompleteError


def test_release_for_dead_consumer_gives_up_whole_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    layout = declaration(2, participants=2, consumers={"g": 2}, fill_timeout=0.5)
    ranks = [client.writer("s", rank) for rank in range(2)]
    ranks[0].put(0, filled(1), layout)
    if trigger:
        assert isinstance(error_of(cluster.connect().reader("s", "g", 1).next), IncompleteError)
    ranks[1].put(0, filled(1), layout, start=(1,))

    dead = "--group", "g", "--consumer", 1
    if cluster.sluice("release", "s", 0, *dead).code != 0:
        cluster.sluice("next", "s", *dead).must()
        cluster.sluice("release", "s", 0, *dead).must()
    error = error_of(lambda: client.reader("s", "g", 0).next().release())
    expect(error is None and not cluster.steps(), f"the living rank gets: {error}")
