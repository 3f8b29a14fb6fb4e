"""One spill file is cut short under a running node, and the cluster never becomes protected again.

Trigger: a spill file loses over half of its length, but not its first fragment. That is one of the
troubles that docs/flash.md lists. The lost fragments are rebuilt at once. But until that step is
released, the node reads all of its flash flat out, again and again, `status` says NOT protected,
and no step is durable. A flash that is checked in under 2 s only flickers.
Cause: the file is now mostly waste, so the compactor rewrites it. `Rewrite` reads the length that
the file once had (`Rewrite` in src/store/flash/segment_files.cpp), and each such failure counts as
a new sign of loss. It is tried again every 2 s, and a pass clears only the signs that it began
with.
"""

import os

from lab import MIB, Lab, expect, open_bug
from lab.flash import pile_up, settles, spill_files, start_with_devices


@open_bug("cut_spill_file_is_checked_for_ever")
def test_cut_spill_file_is_checked_for_ever(lab: Lab, trigger: bool) -> None:
    cluster = start_with_devices(lab, 4, "--flash-rate", "20MiB/s")
    evicted = pile_up(cluster, 16, 12 * MIB)
    file = max(spill_files(lab, 3), key=lambda one: one.stat().st_size)
    os.truncate(file, file.stat().st_size // 4 if trigger else 0)
    observer = cluster.connect().observer("s")
    for step in evicted:
        observer.open(step)["a"][:]
    cluster.await_status(lambda now: now["nodes"][3]["repaired_bytes"] > 0)
    expect(settles(cluster, 40), cluster.sluice("status").text)
