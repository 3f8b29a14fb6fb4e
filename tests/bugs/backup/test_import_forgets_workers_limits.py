"""A step that workers have set aside stays so, where it is imported."""

import pytest

from lab import Lab, declaration, expect, filled


@pytest.mark.parametrize(
    ("limit", "script"), [("--time-limit=100ms", "sleep 1000"), ("--max-deliveries=2", "false")]
)
def test_import_forgets_workers_limits(lab: Lab, trigger: bool, limit: str, script: str) -> None:
    cluster = lab.up(name="job-1")
    cluster.sluice("subscribe", "s", "plots").must()
    with cluster.connect().writer("s") as model:
        model.put(0, filled(8), declaration(8, consumers={}))
    work = ("work", "s", "plots", limit, "--", "sh", "-c")
    assert "is set aside" in cluster.sluice(*work, script).err
    if trigger:
        cluster.sluice("export", "--to", "saved").must()
        cluster = lab.up(name="job-2")
        cluster.sluice("import", "--from", "saved").must()

    expect("set step 0 of 's' aside" in cluster.sluice("status").text, "the status omits it")
    again = cluster.sluice(*work, "echo ran")
    expect(again.code == 1 and not again.out, again)
    assert cluster.sluice("work", "s", "plots", "--", "echo", "ran").must().out == b"ran\n"


def test_later_import_forgets_deliveries(lab: Lab, trigger: bool) -> None:
    """An earlier export has brought the step already."""
    old = lab.up("--nodes", 3, name="job-1")
    old.sluice("subscribe", "s", "plots").must()
    with old.connect().writer("s") as model:
        model.put(0, filled(8), declaration(8, consumers={}))
    old.sluice("export", "--to", "early").must()
    work = ("work", "s", "plots", "--max-deliveries=2", "--")
    assert "is set aside" in old.sluice(*work, "false").err
    old.sluice("export", "--to", "late").must()
    new = lab.up("--nodes", 3, name="job-2")
    for folder in ["early", "late"] if trigger else ["late"]:
        new.sluice("import", "--from", folder).must()
    expect(not new.sluice(*work, "echo", "ran").out, "it was handed out again")
