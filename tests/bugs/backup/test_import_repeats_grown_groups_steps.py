"""After an export and an import, a script gets steps again that it has released.

Promise: an imported stream "behaves as it did in the old one" (docs/export.md).

Trigger: ranks have been added to a group of scripts. One has released the backlog, and a step that
declares the larger group too. The control stays in one cluster.
"""

from lab import Lab, declaration, expect, filled


def test_import_repeats_grown_groups_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as model:
        for number, ranks in enumerate((2, 2, 4, 4)):
            model.put(number, filled(4), declaration(4, consumers={"g": ranks}))
    script = ("--group", "g", "--consumer", 0, "--ranks", 4)
    for number in range(3):
        assert int(cluster.sluice("next", "s", *script).must().text) == number
        cluster.sluice("release", "s", number, *script).must()
    if trigger:
        cluster.sluice("export", "--to", "saved").must()
        cluster = lab.up("--nodes", 3, name="next")
        cluster.sluice("import", "--from", "saved").must()

    following = int(cluster.sluice("next", "s", *script).must().text)
    expect(following == 3, f"the script has released steps 0 to 2, and gets step {following}")
