"""An export fails while an import has steps still to bring."""

from lab import MIB, Lab, expect, noise
from lab.scripted import read_all


def test_export_hides_unfinished_import(lab: Lab, trigger: bool) -> None:
    first = lab.up("--memory", "192MiB", name="first")
    second = lab.up("--memory", "64MiB" if trigger else "192MiB", name="second")
    third = lab.up("--memory", "192MiB", name="third")
    for step in range(8):
        first.put(step, noise(12 * MIB, step))
    first.sluice("export", "--to", "saved-1").must()
    assert second.sluice("import", "--from", "saved-1", "--wait", 8).code == (75 if trigger else 0)

    exported = second.sluice("export", "--to", "saved-2")
    imported = third.sluice("import", "--from", "saved-2")
    third.put(8, b"the model goes on")
    third.sluice("close", "s").must()
    steps, end = read_all(third)
    codes = exported.code, imported.code
    if trigger:
        expect(codes == (1, 3) and "yet to bring" in exported.err, f"{exported}, and {imported}")
    else:
        expect((codes, steps, end) == ((0, 0), list(range(9)), 4), f"the reader got {steps}")
