"""An archive that cannot use the nodes of an earlier release says so."""

from lab import PATIENCE, SLUICE, Lab, LocalCluster, expect, open_bug, release, run
from lab.archives import archive


@open_bug("archive_blames_connection_to_older_nodes")
def test_archive_blames_connection_to_older_nodes(lab: Lab, trigger: bool) -> None:
    program = release("0.4.0") / "bin/sluice" if trigger else SLUICE
    cluster = lab.use(LocalCluster(lab.folder / "cluster"))
    run(program, "up", "--dir", cluster.folder, "--memory=64MiB", "--wait", PATIENCE).must()
    cluster.put(0, b"kept")
    cluster.sluice("close", "s").must()

    outcome = archive(cluster, "--wait", 3 if trigger else PATIENCE)
    assert outcome.code == 0 or cluster.gives(0, b"kept")
    expect(outcome.code == 0 or "release" in outcome.err, outcome)
