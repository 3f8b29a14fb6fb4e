"""An archive with `--every` frees the unread steps that were waiting for the analysis, and exits
with 0.

Trigger: the model names no consumers and has begun, and a thinned archive starts before the
analysis. Nobody has typed a first step, yet the steps between the archive's are gone. The analysis
then subscribes without an error.
Cause: src/archive/series/feed.cpp (Join) subscribes from the oldest step by itself, which elsewhere
is a caller's consent.
"""

from lab import Lab, expect, open_bug
from lab.archives import archive, steps_in
from lab.models import put


@open_bug(
    "thin_archive_frees_waiting_steps",
    "first_monitor_frees_waiting_steps",
    "first_thin_subscriber_frees_unread_steps",
)
def test_thin_archive_frees_waiting_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as writer:
        put(writer, *range(12), consumers={})
    ended = archive(cluster, "--every", 6 if trigger else 1)
    if ended.code == 0:
        assert steps_in() == list(range(0, 12, 6 if trigger else 1))
    else:
        assert trigger, ended
        assert "sluice subscribe" in ended.err, ended
    gone = sorted(set(range(12)) - {*steps_in(), *cluster.steps()})
    expect(
        not gone, f"steps {gone} are neither archived nor left, and nobody has read them: {ended}"
    )
