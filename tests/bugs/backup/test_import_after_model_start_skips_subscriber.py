"""A late import is refused if one of its subscribers would miss a step."""

from lab import Lab, LocalCluster, expect
from lab.models import hours

GROUP = {"consumers": {"analysis": 1}}


def run(cluster: LocalCluster, steps: range) -> None:
    """The model, and an analysis that keeps up."""
    hours(cluster, steps, **GROUP).detach()
    for step in steps:
        cluster.connect().reader("ocean", "analysis").open(step).release()


def test_import_after_model_start_skips_subscriber(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="job-1")
    first.sluice("subscribe", "ocean", "maps").must()
    run(first, range(4))
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="job-2")
    if trigger:
        run(second, range(4, 6))
    imported = second.sluice("import", "--from", "saved", "--keep-open")
    if trigger:
        expect(imported.code == 1 and "has freed step 4" in imported.err, imported)
        expect(second.steps("ocean") == [], "the refused import has put steps")
        second.sluice("import", "--from", "saved", "--keep-open", "--skip-gaps").must()
        assert second.steps("ocean") == [0, 1, 2, 3]
        return
    imported.must()
    run(second, range(4, 8))
    second.sluice("close", "ocean").must()

    read = []
    for step in second.connect().reader("ocean", "maps"):
        read.append(step.number)
        step.release()
    expect(read == list(range(8)), f"the subscriber got only {read}")
