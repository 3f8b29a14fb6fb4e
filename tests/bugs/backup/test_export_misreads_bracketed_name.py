"""`export '[a]'` saves the stream `a` in place of the stream `[a]`, and exits with 0. `'[]'` means
every stream, also for `prune`.

Trigger: a stream's name in square brackets, as Python's f"{members}" gives. If no stream has the
bare name, it cannot be named at all.
Cause: `Transfer` in apps/archive_commands.cpp reads the names into a container, for which
CLI11 takes brackets for a list. apps/work_command.cpp guards against just that.
"""

from lab import Lab, expect, open_bug


@open_bug("export_misreads_bracketed_name")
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
