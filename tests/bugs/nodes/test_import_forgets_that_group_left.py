"""After an import, the reader of a group that has unsubscribed is still told so."""

from lab import Lab, error_of, expect
from sluice.errors import AbortedError


def test_import_forgets_that_group_left(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    cluster.sluice("subscribe", "s", "maps").must()
    cluster.put(0, b"zero")
    cluster.sluice("unsubscribe", "s", "maps").must()
    if trigger:
        cluster.sluice("export", "--to", "saved").must()
        cluster = lab.up("--nodes", 3, name="second")
        cluster.sluice("import", "--from", "saved").must()
    cluster.put(1, b"one")
    error = error_of(cluster.connect().reader("s", "maps", timeout=5).next)
    expect(isinstance(error, AbortedError), repr(error))


def test_later_export_brings_back_group_that_had_left(lab: Lab) -> None:
    first, second = (lab.up("--nodes", 3, name=name) for name in "ab")
    first.sluice("subscribe", "s", "maps").must()
    first.put(0, b"zero")
    first.sluice("unsubscribe", "s", "maps").must()
    first.sluice("export", "--to", "saved").must()
    second.sluice("import", "--from", "saved").must()
    first.sluice("subscribe", "s", "maps").must()
    first.put(1, b"one")
    first.sluice("export", "--to", "saved").must()
    second.sluice("import", "--from", "saved").must()
    expect(second.connect().reader("s", "maps", timeout=5).next().number == 1, "it lacks a step")
