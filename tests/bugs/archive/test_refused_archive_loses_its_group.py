"""An archive that stops to ask for `--replace` keeps its group."""

from lab import PATIENCE, Lab, expect, wait_until
from lab.archives import archive, start_archive, steps_in
from lab.models import put


def test_refused_archive_loses_its_group(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as model:
        put(model, *range(6))
    archive(first).must()

    second = lab.up("--nodes", 3, name="second")
    archiver = start_archive(lab)
    wait_until(lambda: "archive" in second.sluice("status", quiet=True).text, "its subscription")
    if not trigger:
        archiver.terminate()
        archiver.wait(PATIENCE)
    with second.connect().writer("s") as model:
        put(model, *range(3, 8), plus=100)
    assert archiver.wait(PATIENCE) != 0

    other = archive(second, "--mean", 2, to="days")
    archive(second, "--replace")
    expect(steps_in() == list(range(8)), f"the store has steps {steps_in()}, after {other}")
