"""A rank hangs before it begins a declared step, and readers get only `not_yet`.

A put that it has started, and does not wait for, is held up in another stream.

Cause: `Attendance` (src/client/writing/attendance.h) lets any held-up put excuse a rank that has
not begun the step. That is promised to an idle rank, which makes the same calls.

Rule: a put that nobody waits for excuses nobody. That would withdraw a part of that promise.
"""

from lab import Lab, declaration, error_of, expect, filled, open_bug
from sluice.errors import IncompleteError

LIMITED = declaration(8, queue_limit=1)


@open_bug("waiting_put_hides_rank_before_any_seal")
def test_waiting_put_hides_rank_before_any_seal(lab: Lab, trigger: bool) -> None:
    """Rank 0 hangs before it begins the step, which is declared and has room."""
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    fields, diagnostics = client.writer("s"), client.writer("d")
    diagnostics.put(0, filled(8), LIMITED)
    put = diagnostics.start_put(1, filled(8), LIMITED, timeout=None) if trigger else None
    client.declare("s", 0, declaration(8, fill_timeout=2))
    error = error_of(cluster.connect().reader("s", "g", timeout=25).next)
    expect(isinstance(error, IncompleteError), (error, fields, put))
