"""An ADIOS2 model's archive from 0.4.0 goes on, though the plugin now declares its units."""

import sluice
from lab import Lab, expect, release, run
from lab.adios import adios
from lab.archives import opened


def test_adios2_archive_of_0_4_cannot_go_on(lab: Lab) -> None:
    cluster = lab.up()
    model = "write s; attribute t/units K; begin; put t 2 0 1 2; end; close"
    assert adios(model, Group="archive", FirstStep=1) == []

    # The plugin of 0.4.0 put the same arrays, without their attributes.
    step = cluster.connect().observer("s").open(1)
    bare = [sluice.Array(a.name, a.dtype, a.shape, fill=a.fill) for a in step.declaration.arrays]
    old = release("0.4.0") / "bin/sluice"
    run(old, "up", "--dir", "old", "--memory", "64MiB").must()
    with sluice.connect("old").writer("s") as writer:
        writer.put(0, step.read(), sluice.Declaration(bare, consumers={"archive": 1}))
    run(old, "archive", "s", "--to", "out", "--cluster", "old").must()

    went_on = cluster.sluice("archive", "s", "--to", "out")
    expect(went_on.code == 0, went_on)
    assert opened().t.values.tolist() == [[1, 2], [1, 2]]
