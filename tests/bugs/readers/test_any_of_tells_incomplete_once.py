"""A reader in `any_of` is told of an incomplete step again after each fill timeout."""

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import IncompleteError

FILL_TIMEOUT = 1


def test_any_of_tells_incomplete_once(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    layout = declaration(16, participants=2, fill_timeout=FILL_TIMEOUT)
    client.writer("s", 0).put(0, filled(8), layout)  # Rank 1 never comes.
    reader = client.reader("s", "g", timeout=15)
    wait = client.any_of([reader], timeout=15).next if trigger else reader.next
    assert isinstance(error_of(wait), IncompleteError)
    again = error_of(wait)
    expect(isinstance(again, IncompleteError), f"after 15 fill timeouts it got {again!r}")
