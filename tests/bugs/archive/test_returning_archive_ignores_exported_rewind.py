"""An archive that was unsubscribed during a rewind follows it, also in the next job."""

from lab import Lab, expect
from lab.archives import archive, opened
from lab.models import put


def test_returning_archive_ignores_exported_rewind(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    cluster.sluice("subscribe", "s", "archive").must()
    with cluster.connect().writer("s") as model:
        put(model, *range(6), consumers={"g": 1})
    archive(cluster).must()
    cluster.sluice("unsubscribe", "s", "archive").must()
    cluster.sluice("rewind", "s", 3).must()
    with cluster.connect().writer("s") as model:
        put(model, 3, 4, 5, plus=100, consumers={"g": 1})
    for step in cluster.connect().reader("s", "g"):
        step.release()

    if trigger:
        cluster.sluice("export", "--to", "saved").must()
        cluster = lab.up("--nodes", 3, name="second")
        cluster.sluice("import", "--from", "saved", "--keep-open").must()
    cluster.sluice("rewind", "s", 6).must()
    with cluster.connect().writer("s") as model:
        put(model, 6, 7, plus=100, consumers={"g": 1})
    archive(cluster, "--replace", "--accept-missed-before", 6).must()
    values = opened().a.values[:, 0].tolist()
    expect(values == [0, 1, 2, 106, 107], f"the store has {values}")
