"""A rank that hangs before it begins a step is reported, though a put that it started waits for
room.
"""

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import IncompleteError

LIMITED = declaration(8, queue_limit=1)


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
