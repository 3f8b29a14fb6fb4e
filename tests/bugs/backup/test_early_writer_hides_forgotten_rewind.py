"""An import does not drop a stream's used numbers because a writer opened before it."""

from lab import Lab, declaration, error_of, expect, filled


def test_early_writer_hides_forgotten_rewind(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="job-1")
    client = first.connect()
    client.writer("s").put(0, filled(8), declaration(8))
    client.rewind("s", 0)
    with client.writer("s") as model:
        for step in range(5):
            model.put(step, filled(8), declaration(8))
    reader = client.reader("s", "g")
    for step in range(4):
        reader.open(step).release()
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="job-2")
    client = second.connect()
    early = client.writer("s") if trigger else None
    imported = second.sluice("import", "--from", "saved", "--keep-open")
    if imported.code != 0:
        assert trigger
        assert "has a writer from before the import" in imported.err
        return
    refused = error_of(lambda: (early or client.writer("s")).put(2, filled(8, 2), declaration(8)))
    expect(
        refused is not None,
        f"a step that was released is due again: the cluster has {second.steps()}",
    )
