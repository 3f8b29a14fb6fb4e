"""A rank that hangs is reported, though another once polled a put that waits for room."""

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import IncompleteError

LIMITED = declaration(8, queue_limit=1)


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
