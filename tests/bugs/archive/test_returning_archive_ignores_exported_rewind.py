"""An archive that was unsubscribed keeps discarded steps, if it returns only in the next job.

Promise (docs/archive.md): after a rewind the archive removes exactly the discarded steps, even if
it was not running at the time. A group that has unsubscribed is still told (CHANGELOG.md, 0.5.0).
Trigger: the operator unsubscribes a stopped archive, so that the model can go on. The model later
restarts at step 3. The next job imports and rewinds, as in docs/slurm.md, and starts the archive
again. That exits with 0, prints no `Missed`, and shows the discarded steps 3 to 5 among good ones.
Cause: `EnterStream` in src/archive/series/ruling.cpp passes over the rewinds up to `Heard()`, which
looks only at `news.groups`, and so takes a group in `news.leavers` to have heard them all.
"""

from lab import Lab, expect, open_bug
from lab.archives import archive, opened
from lab.models import put


@open_bug("returning_archive_ignores_exported_rewind")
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
    archive(cluster, "--replace").must()
    values = opened().a.values[:, 0].tolist()
    expect(values == [0, 1, 2, 106, 107], f"the store has {values}")
