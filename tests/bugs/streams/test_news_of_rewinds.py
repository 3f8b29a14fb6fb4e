"""How often a consumer hears of a rewind."""

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import RewoundError


def test_rewind_repeated_to_each_new_reader(lab: Lab) -> None:
    """A consumer that calls again on a new reader counts as told, while the old one is open too."""
    client = lab.up("--nodes", 3).connect()
    client.writer("s").put(0, filled(10), declaration(10))
    first = client.reader("s", "g")
    first.open(0).unpin()
    client.rewind("s", 0)
    client.writer("s").put(0, filled(10, 2), declaration(10))
    assert isinstance(error_of(lambda: first.open(0)), RewoundError)
    expect(error_of(lambda: client.reader("s", "g").open(0)) is None, "it is told again")


def test_new_reader_confirms_only_what_its_consumer_took(lab: Lab) -> None:
    """Not a later rewind, not for another group, and not through another client."""
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()

    def restart_model() -> None:
        client.rewind("s", 0)
        client.writer("s").put(0, filled(10), declaration(10))

    client.writer("s").put(0, filled(10), declaration(10))
    first = client.reader("s", "g")
    first.open(0).unpin()
    restart_model()
    assert isinstance(error_of(lambda: first.open(0)), RewoundError)
    client.reader("s", "other").confirm()
    assert isinstance(error_of(lambda: cluster.connect().reader("s", "g").open(0)), RewoundError)
    restart_model()
    second = client.reader("s", "g")
    assert isinstance(error_of(lambda: second.open(0)), RewoundError)
    assert error_of(lambda: client.reader("s", "g").open(0)) is None
