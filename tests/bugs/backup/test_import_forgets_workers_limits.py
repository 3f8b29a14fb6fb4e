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
