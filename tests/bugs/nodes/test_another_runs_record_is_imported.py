"""Another run's export is refused, even if the numbers of its saved steps are free."""

from lab import Lab, expect
from lab.models import put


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
