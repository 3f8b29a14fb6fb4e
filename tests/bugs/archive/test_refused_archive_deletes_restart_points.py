"""A mistyped `sluice archive` that is refused has already deleted the folder's restart points, so a
later rewind loses steps.

Trigger: a folder of means has `--restart-points` above the default, and the user once forgets the
options, or names that folder for another stream. The command exits with 1 and says "give just
that", as if nothing had happened. The right command then finds only the default number of points,
and a restart from an older checkpoint drops archived steps from its period.
Cause: src/archive/series/store.cpp (Open) runs Recover, which ends in TidySums with this run's
number, before it compares the recipes.
"""

from lab import Lab, expect, open_bug
from lab.archives import archive, opened
from lab.models import put

OPTIONS = "--mean", 10, "--restart-points", 200


@open_bug("refused_archive_deletes_restart_points")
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
