"""An archive that subscribes behind steps that are gone lacks them, or is empty, and exits with 0
without a word.

Trigger: the manual's first example on a model that names no consumers and has begun, if the first
archive is ahead. Variant: another group has released a single step out of order, as workers do.
With steps 0 to 3 and 5 still in the cluster, the archive begins at 5, although the manual says
"from the oldest step that the cluster still has".
Cause: src/archive/series/feed.cpp (Join) drops the first step that Subscribe returns, and never
compares it with the stream's first.
"""

from lab import Lab, expect, open_bug
from lab.archives import archive, steps_in
from lab.models import put


@open_bug("second_archive_misses_freed_steps")
def test_second_archive_misses_freed_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    if not trigger:
        cluster.sluice("subscribe", "s", "daily").must()
    with cluster.connect().writer("s") as writer:
        put(writer, *range(8), consumers={})
    archive(cluster, to="hours").must()
    second = archive(cluster, "--group", "daily", "--mean", 4, to="days")
    rows = steps_in("days")
    expect(second.code != 0 or rows == [0, 4], f"it exits with 0, and has the rows {rows}")
