"""Another run's export is imported into a running stream with exit code 0, if its numbers are free.

The folder has steps 4 and 5 of a run whose steps 0 to 3 were released. This cluster's model has put
its own 0 and 1, so the two cannot be one history.

Cause: `Lineage::IsOfOtherRun` in src/archive/lineage.cpp looks only at the folder's first saved
step.

Rule: a folder is another run's if a writer here has used any number that its record counts as used.
"""

from lab import Lab, expect, open_bug
from lab.models import put


@open_bug("another_runs_record_is_imported")
def test_another_runs_record_is_imported(lab: Lab, trigger: bool) -> None:
    earlier = lab.up("--nodes", 3, name="earlier")
    client = earlier.connect()
    client.subscribe("s", "plots")
    with client.writer("s") as model:
        put(model, *range(6), plus=100, consumers={"g": 1})
    for group in ("g", "plots"):
        reader = client.reader("s", group)
        for _ in range(4 if trigger else 1):
            reader.next().release()
    earlier.sluice("export", "--to", "saved").must()

    cluster = lab.up("--nodes", 3)
    model = cluster.connect().writer("s")
    put(model, 0, 1, consumers={"g": 1})
    imported = cluster.sluice("import", "--from", "saved")
    (stream,) = cluster.status()["streams"]
    groups = [each["group"] for each in stream["subscriptions"]]
    expect(imported.code != 0 and not groups, (imported, cluster.steps(), groups))
