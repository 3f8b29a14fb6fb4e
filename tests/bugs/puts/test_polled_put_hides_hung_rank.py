"""A rank hangs within a step, and readers get only `not_yet`, since another once polled a waiting
put.

Cause: `UnsavedPuts::Notice::awaited` (src/client/states/unsaved_puts.h), which `Attendance` reads,
stays true after one poll, however long ago.

Rule: a held-up put excuses only while its program is inside a wait, or has polled within the step's
fill timeout. `test_polled_put_excuses_the_other_ranks` would then have to go on polling.
"""

from lab import Lab, declaration, error_of, expect, filled, open_bug
from sluice.errors import IncompleteError

LIMITED = declaration(8, queue_limit=1)


@open_bug("polled_put_hides_hung_rank")
def test_polled_put_hides_hung_rank(lab: Lab, trigger: bool) -> None:
    """Rank 0 polls its put once, and then waits for rank 1, which hangs within the step."""
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    ranks = [client.writer("s", 0, run="m"), cluster.connect().writer("s", 1, run="m")]
    diagnostics = client.writer("d")
    diagnostics.put(0, filled(8), LIMITED)
    put = diagnostics.start_put(1, filled(8), LIMITED, timeout=None)
    if trigger:
        assert not put.done()
    halves = declaration(4, participants=2, fill_timeout=2)
    ranks[1].put(0, filled(1), halves, start=(2,), seal=False)
    error = error_of(cluster.connect().reader("s", "g", timeout=25).next)
    expect(isinstance(error, IncompleteError), error)
