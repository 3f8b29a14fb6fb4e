"""A rewind between two step numbers does not make a finished import look unfinished."""

from lab import Lab, expect
from lab.scripted import put_steps


def test_export_after_rewind_awaits_finished_import(lab: Lab, trigger: bool) -> None:
    stride = 10 if trigger else 1
    first = lab.up("--nodes", 3, name="job-1")
    put_steps(first, range(0, 4 * stride, stride))
    first.sluice("export", "--to", "saved-1").must()

    second = lab.up("--nodes", 3, name="job-2")
    second.sluice("import", "--from", "saved-1", "--keep-open").must()
    second.sluice("rewind", "s", 2 * stride).must()
    assert second.steps() == [0, stride]
    exported = second.sluice("export", "--to", "saved-2")
    expect(exported.code == 0, exported)
