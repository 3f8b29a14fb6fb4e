"""After an export and an import, a script gets steps again that it has released.

Promise: an imported stream "behaves as it did in the old one" (docs/export.md), where a script gets
such a step again only "by giving the new `--ranks`" (docs/model.md).

Trigger: ranks have been added to a group of scripts, which give no `--ranks`. An old rank has
released the backlog, and a step that declares the larger group too. The control stays in one
cluster.

Cause: `LastingReleases` in src/core/steps/group_ranks.cpp leaves those releases out of the export,
where the import would have to note them as ones that a restart voids.
"""

from lab import Lab, declaration, expect, filled, open_bug


@open_bug("import_repeats_grown_groups_steps")
def test_import_repeats_grown_groups_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as model:
        for number, ranks in enumerate((2, 2, 4, 4)):
            model.put(number, filled(4), declaration(4, consumers={"g": ranks}))
    script = ("--group", "g", "--consumer", 0)
    for number in range(3):
        assert int(cluster.sluice("next", "s", *script).must().text) == number
        cluster.sluice("release", "s", number, *script).must()
    if trigger:
        cluster.sluice("export", "--to", "saved").must()
        cluster = lab.up("--nodes", 3, name="next")
        cluster.sluice("import", "--from", "saved").must()

    following = int(cluster.sluice("next", "s", *script).must().text)
    expect(following == 3, f"the script has released steps 0 to 2, and gets step {following}")
