"""An import that comes a little after the model's start succeeds, but its subscribers silently miss
the steps that were freed meanwhile.

Trigger: the next job starts its import in the background, or one line too late. docs/export.md says
to import first, but nothing checks it. The subscription arrives saying that it begins at step 0, so
the group reads the imported steps and then the later ones, with a hole between them, no `skipped`,
and a clean end. An archive has the same hole, and exits with 0.
Cause: src/core/rules/subscriptions.cpp (ImportSubscriptions) adds the exported subscription without
the test that Joining makes, of whether a step from its first on is already freed.
"""

from lab import Lab, LocalCluster, error_of, expect, open_bug
from lab.models import hours

GROUP = {"consumers": {"analysis": 1}}


def run(cluster: LocalCluster, steps: range) -> None:
    """The model, and an analysis that keeps up."""
    hours(cluster, steps, **GROUP).detach()
    for step in steps:
        cluster.connect().reader("ocean", "analysis").open(step).release()


@open_bug("import_after_model_start_skips_subscriber")
def test_import_after_model_start_skips_subscriber(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="job-1")
    first.sluice("subscribe", "ocean", "maps").must()
    run(first, range(4))
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="job-2")
    if trigger:
        run(second, range(4, 6))
    imported = second.sluice("import", "--from", "saved", "--keep-open")
    run(second, range(6 if trigger else 4, 8))
    second.sluice("close", "ocean").must()

    read: list[int] = []

    def maps() -> None:
        for step in second.connect().reader("ocean", "maps"):
            read.extend([*(number for each in step.skipped for number in each), step.number])
            step.release()

    told = imported.code != 0 or error_of(maps) is not None
    expect(
        told or read == list(range(8)),
        f"the import exited with 0, and the subscriber got only {read}",
    )
