"""An import is refused only if a consumer would miss a step or the news of a rewind.

That is the promise of docs/export.md. The only way past a refusal is `--skip-gaps`, which also
passes damaged steps.
"""

from lab import Lab, expect
from lab.models import put


def test_dead_early_writer_blocks_import(lab: Lab, trigger: bool) -> None:
    """Stopping a model that began too early ends the refusal, if it has put nothing.

    Trigger: the model is ended by a signal.
    """
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as model:
        put(model, *range(4), consumers={"g": 1})
    first.sluice("rewind", "s", 4).must()
    first.connect().reader("s", "g").next().release()
    first.sluice("export", "--to", "saved").must()

    second = lab.up("--nodes", 3, name="second")
    early = lab.rank('model = client.writer("s"); print(); sys.stdin.read(); model.close()')
    assert "has a writer" in second.sluice("import", "--from", "saved").err
    (early.terminate if trigger else early.stdin.close)()
    early.wait()
    second.sluice("close", "s").must()
    done = second.sluice("import", "--from", "saved")
    expect(done.code == 0, done)
    with second.connect().writer("s") as model:
        put(model, 4, consumers={"g": 1})
    assert second.steps() == [1, 2, 3, 4]


def test_monitor_blocks_late_import(lab: Lab, trigger: bool) -> None:
    """An exported subscriber that may skip steps has no claim on one that was freed here."""
    first = lab.up("--nodes", 3, name="first")
    terms = ["--arrays", "rare"] if trigger else ["--every", "100"]
    first.sluice("subscribe", "s", "monitor", "--max-lag", 1, *terms).must()
    with first.connect().writer("s") as model:
        put(model, *range(4), consumers={"g": 1})
    first.sluice("export", "--to", "saved").must()

    second = lab.up("--nodes", 3, name="second")
    with second.connect().writer("s") as model:
        put(model, 4, consumers={"g": 1})
    second.connect().reader("s", "g").next().release()
    done = second.sluice("import", "--from", "saved")
    expect(done.code == 0, done)
