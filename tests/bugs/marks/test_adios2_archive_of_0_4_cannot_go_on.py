"""An ADIOS2 model's archive from 0.4.0 goes on, though the plugin now declares its units."""

import sluice
from lab import Cluster, Lab, expect, program_of
from lab.adios import adios
from lab.archives import opened


def test_adios2_archive_of_0_4_cannot_go_on(lab: Lab) -> None:
    cluster = lab.up()
    model = "write s; attribute t/units K; begin; put t 2 0 1 2; end; close"
    assert adios(model, Group="archive", FirstStep=1) == []

    # The plugin of 0.4.0 put the same arrays, without their attributes.
    step = cluster.connect().observer("s").open(1)
    bare = [sluice.Array(a.name, a.dtype, a.shape, fill=a.fill) for a in step.declaration.arrays]
    values = step.read()

    def put(old: Cluster) -> None:
        with old.connect().writer("s") as writer:
            writer.put(0, values, sluice.Declaration(bare, consumers={"archive": 1}))

    before = lab.up(name="old", program=program_of("0.4.0"))
    before.call(put)
    before.sluice("archive", "s", "--to", "out").must()

    went_on = cluster.sluice("archive", "s", "--to", "out")
    expect(went_on.code == 0, went_on)
    assert opened().t.values.tolist() == [[1, 2], [1, 2]]
