"""A whole restore closes a closed stream again, also if no salvage came before it."""

from lab import MIB, Lab, expect, noise
from lab.scripted import read_all


def test_restore_without_salvage_leaves_stream_open(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 5)
    for step in range(3):
        cluster.put(step, noise(MIB, step))
    if not trigger:
        cluster.sluice("close", "s").must()
    cluster.sluice("export", "--to", "saved").must()
    cluster.sluice("close", "s").must()
    cluster.lose_every_step()

    cluster.sluice("import", "--from", "saved", "--restore").must()
    steps, code = read_all(cluster, wait=10)
    assert steps == [0, 1, 2]
    expect(code != 75, "the reader waits for a step after the last")
