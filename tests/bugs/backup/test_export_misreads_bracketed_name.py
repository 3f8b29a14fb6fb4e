"""A stream's name in square brackets is a name, and not a list."""

from lab import Lab, expect


def test_export_misreads_bracketed_name(lab: Lab, trigger: bool) -> None:
    name = "[3]" if trigger else "(3)"
    first = lab.up(name="first")
    first.put(0, b"wanted", stream=name)
    first.put(0, b"other", stream="3")
    exported = first.sluice("export", name, "--to", "saved")
    second = lab.up(name="second")
    second.sluice("import", "--from", "saved")
    expect(
        second.gives(0, b"wanted", name, wait=2),
        f"the export exited with {exported.code}: {exported.text}",
    )
