"""Only --restore puts back the steps that a rewind in this cluster has discarded."""

import pytest

from lab import Lab, expect
from lab.scripted import put_steps


@pytest.mark.parametrize("moves", [True, False])
def test_import_revives_rewound_steps(lab: Lab, trigger: bool, moves: bool) -> None:
    cluster = lab.up()
    put_steps(cluster, range(4))
    cluster.sluice("export", "--to", "saved").must()
    if moves:
        cluster = lab.up(name="new")
        cluster.sluice("import", "--from", "saved").must()
    cluster.sluice("rewind", "s", 2).must()
    if trigger:
        again = cluster.sluice("import", "--from", "saved")
        expect(again.code == 1 and "give --restore" in again.err, again)

    expect(cluster.steps() == [0, 1], f"after a rewind to 2, it has steps {cluster.steps()}")
