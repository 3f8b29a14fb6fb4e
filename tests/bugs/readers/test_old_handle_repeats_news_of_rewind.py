"""The release of a discarded step's handle gives `rewound` for ever, so a reader that obeys it
drops results of the new attempt for good.

Trigger: a reader keeps a step, as a reference or for a pool, across a rewind that Next has
reported. It reads and releases new steps, and then releases the kept one. The error has the same
class, step and words as the news, for which docs/model.md says to discard the results from that
step on. Those steps are freed, and never come again. A loop that repeats the release never ends.
Cause: Session::Release(StepPtr) (src/client/reading.cpp) always sends the handle's epoch, and
passes the ledger's refusal on.
"""

from lab import Lab, declaration, error_of, expect, filled, open_bug
from sluice.errors import RewoundError


@open_bug("old_handle_repeats_news_of_rewind")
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
