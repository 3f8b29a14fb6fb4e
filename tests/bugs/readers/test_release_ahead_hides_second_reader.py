"""A reader that has released a later step unread is not told that another has taken its steps.

Promise: if another reader of the same consumer opens and releases a step that a running reader has
not had, that one's Next fails with `fenced` (docs/model.md).
Trigger: the reader first releases, by its number, a later step that it does not want.
"""

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import FencedError


def test_release_ahead_hides_second_reader(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    with client.writer("s") as writer:
        for number in range(3):
            writer.put(number, filled(1), declaration(1))
    reader = client.reader("s", "g")
    reader.next().release()
    if trigger:
        reader.release(2)
    assert lab.rank('client.reader("s", "g").next().release(); print()').wait() == 0
    error = error_of(reader.next)
    expect(isinstance(error, FencedError), f"it never had step 1, and gets {error!r}")
