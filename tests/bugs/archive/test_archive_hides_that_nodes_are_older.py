"""An archive that meets nodes of release 0.4.0 says so, and releases nothing."""

from lab import PATIENCE, SLUICE, Lab, LocalCluster, expect, open_bug, release, run
from lab.archives import archive
from lab.models import put


@open_bug("archive_hides_that_nodes_are_older")
def test_archive_hides_that_nodes_are_older(lab: Lab, trigger: bool) -> None:
    cluster = lab.use(LocalCluster(lab.folder / "cluster"))
    program = release("0.4.0") / "bin/sluice" if trigger else SLUICE
    run(program, "up", "--dir", cluster.folder, "--memory=64MiB", "--wait", PATIENCE).must()
    with cluster.connect().writer("s") as model:
        put(model, 0)
    done = archive(cluster, "--wait", 3 if trigger else PATIENCE)
    assert cluster.steps() == ([0] if done.code else [])
    expect(done.code == 0 or "earlier release" in done.err, done)
