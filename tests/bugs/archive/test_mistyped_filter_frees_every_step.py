"""An `--every` that matches no step makes the archive free the whole stream, write nothing, say
nothing and exit with 0.

Trigger: a slip. The manual says to add `--every 10` for a model that numbers its steps in tens, and
this one counts 1, 11, 21.
Variant: a mistyped `--arrays` is meant to cost nothing, but that holds only for a closed stream. On
an open one, the whole backlog is released one second after the warning, before anybody can act on
it.
Cause: src/archive/series/feed.cpp (Gather) spares steps only for `--arrays`, and `LeadingPart` in
follow.cpp checks only those at the end. For the variant, feed.cpp (kSparePause) takes a second's
pause to mean that the model is held up.
"""

from lab import Lab, expect, open_bug
from lab.archives import archive, steps_in
from lab.models import put


@open_bug("mistyped_filter_frees_every_step")
def test_mistyped_filter_frees_every_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as writer:
        put(writer, *range(1 if trigger else 0, 80, 10))
    ended = archive(cluster, "--every", 10, "--mean", 4)
    expect(
        steps_in() or (ended.code != 0 and cluster.steps()),
        f"8 steps are freed and the store is empty: {ended}",
    )
