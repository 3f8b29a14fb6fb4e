"""An ensemble deadlocks when one member starts faster than the others, although every member and
the reader had opened their streams first.

Trigger: no flash, and nothing declared. Sixteen members have steps of one size, and memory holds
more than two of each, as docs/ensembles.md asks. One member runs ahead while the others spin up.
The reader needs step 0 of all, so nothing is ever released. The manual says that a stream with a
writer or a reader, but no step yet, has a window. Here 15 of them share one step and the reserve.
Cause: `Grants` in src/core/windows/grants.cpp and :250. `some_unknown_` is a flag, so a backlog
leaves one step for all such streams together. `kMostAwaited` in src/core/admission/awaited.cpp
notes at most 16 awaited streams for the same reason.
"""

from functools import partial
from itertools import count

from lab import MIB, Lab, declaration, error_of, expect, filled, refusal_of

MEMBERS, SIZE = 16, 4 * MIB


def test_early_writers_share_one_window(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 8).connect()  # It has room for 38 steps beside the reserve.
    names = [f"member-{member}" for member in range(MEMBERS)]
    fast, *others = [client.writer(name) for name in names]
    readers = [client.reader(name, "g") for name in names]
    if not trigger:
        for name in names:
            client.declare(name, 0, declaration(SIZE))

    for step in count():
        if refusal_of(partial(fast.put, step, filled(SIZE), declaration(SIZE), timeout=2)):
            break

    for member, writer in enumerate(others, 1):
        error = error_of(partial(writer.put, 0, filled(SIZE), declaration(SIZE), timeout=15))
        expect(error is None, f"member {member} has no room for its first step: {error!r}")
    for reader in readers:
        reader.next().release()
