"""Releasing a discarded step's handle does not report its rewind again."""

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import RewoundError


def test_old_handle_repeats_news_of_rewind(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    reader = client.reader("s", "g")
    client.writer("s").put(0, filled(10), declaration(10))
    kept = reader.next().keep()
    if not trigger:
        kept.release()

    client.rewind("s", 0)
    client.writer("s").put(0, filled(10, 2), declaration(10))
    assert isinstance(error_of(reader.next), RewoundError)
    reader.next().release()
    error = error_of(kept.release)
    expect(not isinstance(error, RewoundError), f"after the new step 0 was released: {error!r}")
