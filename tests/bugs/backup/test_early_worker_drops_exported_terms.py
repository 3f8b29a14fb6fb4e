"""A worker that starts before the import leaves its group's exported terms as they were."""

from lab import SLUICE, Lab, declaration, expect, filled, wait_until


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
