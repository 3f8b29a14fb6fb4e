"""A worker that starts before the import replaces its group's exported `every` and `max_lag` with
the defaults.

Trigger: a chain of jobs whose workers start beside the import, which docs/export.md allows. Nobody
has given other options. The group then gets every step in place of every second, and with its
`max_lag` gone it can stall the model.
Cause: a first worker subscribes with default terms, which src/core/rules/subscriptions.cpp
(ImportSubscriptions) keeps as if they had been chosen.
"""

from lab import SLUICE, Lab, declaration, expect, filled, open_bug, wait_until


@open_bug("early_worker_drops_exported_terms")
def test_early_worker_drops_exported_terms(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="job-1")
    first.sluice("subscribe", "s", "plots", "--every", 2).must()
    first.connect().writer("s").put(0, filled(8), declaration(8, consumers={}))
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="job-2")
    work = (SLUICE, "work", "s", "plots", "--", "sh", "-c", "echo $SLUICE_STEP >>done")
    if trigger:
        worker = lab.spawn(*work)
        wait_until(lambda: "plots" in second.sluice("status", quiet=True).text, "the worker")
    second.sluice("import", "--from", "saved", "--keep-open").must()
    if not trigger:
        worker = lab.spawn(*work)
    with second.connect().writer("s") as model:
        for step in range(1, 5):
            model.put(step, filled(8), declaration(8, consumers={}))

    assert worker.wait(60) == 0
    done = (lab.folder / "done").read_text().split()
    expect(done == ["0", "2", "4"], f"a group that takes every second step got {done}")
