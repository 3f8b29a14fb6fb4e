"""An archive with `--every` frees no step that waits for its first subscriber."""

from lab import Lab, expect
from lab.archives import archive, steps_in
from lab.models import put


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
