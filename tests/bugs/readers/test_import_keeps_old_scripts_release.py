"""When a group grows, a script that gives the new `--ranks` gets the unfinished steps again.

Promise: docs/model.md. The old job ends with an export, and the larger one begins with its import.
"""

from lab import Lab, declaration, expect, filled


def test_import_keeps_old_scripts_release(lab: Lab, trigger: bool) -> None:
    """In the control, both jobs use one cluster."""
    cluster = lab.up()
    with cluster.connect().writer("s") as model:
        model.put(0, filled(4), declaration(4, consumers={"g": 2}))
        old = ("--group", "g", "--consumer", 1, "--ranks", 2)
        cluster.sluice("get", "s", 0, *old, "--array", "a", "-o", "-").must()
        model.put(1, filled(4), declaration(4, consumers={"g": 4}))
        cluster.sluice("release", "s", 0, *old).must()
    if trigger:
        cluster.sluice("export", "--to", "saved").must()
        cluster = lab.up(name="next")
        cluster.sluice("import", "--from", "saved").must()

    for rank in (1, 0, 2, 3):
        new = ("--group", "g", "--consumer", rank, "--ranks", 4)
        first = cluster.sluice("next", "s", *new).must().text.strip()
        expect(first == "0", f"the new rank {rank} begins with step {first}")
        cluster.sluice("release", "s", 0, *new).must()
