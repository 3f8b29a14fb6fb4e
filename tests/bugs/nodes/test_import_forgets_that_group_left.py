"""After an import, the reader of a group that has unsubscribed waits, and is not told why.

Right: `aborted`, "group 'maps' has unsubscribed", as in the old cluster. Got: `not_yet`, for as
long as the stream is open, while its steps pass by. A script that calls again after the exit code
75 waits for the whole job.

Cause: Portable in src/core/streams/portable.cpp empties `Subscriptions::left`.

Rule: as for import_forgets_fixed_arrays. The portable record has all by which a reader is answered.
"""

from lab import Lab, error_of, expect, open_bug
from sluice.errors import AbortedError


@open_bug("import_forgets_that_group_left")
def test_import_forgets_that_group_left(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    cluster.sluice("subscribe", "s", "maps").must()
    cluster.put(0, b"zero")
    cluster.sluice("unsubscribe", "s", "maps").must()
    if trigger:
        cluster.sluice("export", "--to", "saved").must()
        cluster = lab.up("--nodes", 3, name="second")
        cluster.sluice("import", "--from", "saved").must()
    cluster.put(1, b"one")
    error = error_of(cluster.connect().reader("s", "maps", timeout=5).next)
    expect(isinstance(error, AbortedError), repr(error))
