"""A prune deletes nothing of a stream that it was not asked to prune."""

from pathlib import Path

from lab import Lab, expect
from lab.archives import archive
from lab.models import put


def test_prune_ignores_archives_stream(lab: Lab) -> None:
    cluster = lab.up()
    with cluster.connect().writer("s") as model:
        put(model, *range(4))
    archive(cluster, "--mean", 2).must()
    files = set(Path("out").rglob("*"))
    pruned = cluster.sluice("prune", "other", "--from", "out")
    expect(pruned.code != 0 and set(Path("out").rglob("*")) == files, pruned)
    cluster.sluice("prune", "s", "--from", "out").must()
    assert set(Path("out").rglob("*")) < files
