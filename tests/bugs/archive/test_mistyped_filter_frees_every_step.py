"""An `--every` that matches nothing frees no step, and fails."""

from lab import Lab, expect
from lab.archives import archive, steps_in
from lab.models import put


def test_mistyped_filter_frees_every_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as writer:
        put(writer, *range(1 if trigger else 0, 80, 10))
    ended = archive(cluster, "--every", 10, "--mean", 4)
    expect(
        steps_in() or (ended.code != 0 and cluster.steps()),
        f"8 steps are freed and the store is empty: {ended}",
    )
