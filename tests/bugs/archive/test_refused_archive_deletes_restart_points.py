"""A refused command deletes no restart point."""

from lab import Lab, expect
from lab.archives import archive, opened
from lab.models import put

OPTIONS = "--mean", 10, "--restart-points", 200


def test_refused_archive_deletes_restart_points(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as writer:
        put(writer, *range(100))
    archive(cluster, *OPTIONS).must()
    if trigger:
        assert archive(cluster).code == 1

    cluster.sluice("rewind", "s", 15).must()
    with cluster.connect().writer("s") as writer:
        put(writer, *range(15, 20))
    archive(cluster, *OPTIONS).must()
    counts = opened().step_count.values.tolist()
    expect(counts == [10, 10], f"the periods have {counts} steps")
