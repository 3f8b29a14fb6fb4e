"""An archive whose nodes are upgraded says why it cannot go on. The new one goes on."""

import numpy as np
import pytest

from lab import (
    Cluster,
    Lab,
    declaration,
    eventually,
    expect,
    filled,
    program_of,
    wait_until,
)
from lab.archives import opened


def put_four(cluster: Cluster) -> None:
    first = cluster.connect().writer("s")
    for step in range(4):
        first.put(step, filled(64, step), declaration(64))
    first.detach()


@pytest.mark.parametrize("version", ["0.4.0", "0.5.0", "0.6.0"])
def test_upgrade_stops_running_archive(lab: Lab, version: str) -> None:
    cluster = lab.up(program=program_of(version))
    words = ["archive", "s", "--group", "g", "--to", "out"]
    said = lab.folder / "archive.log"
    with said.open("w") as log:
        archive = lab.spawn(cluster.program, *words, stderr=log)
    cluster.call(put_four)
    wait_until(lambda: not cluster.steps(), "the archive to release its steps")

    cluster.upgrade()
    client = cluster.connect()
    client.rewind("s", 2)
    with client.writer("s") as writer:
        for step in range(2, 5):
            writer.put(step, filled(64, 10 + step), declaration(64))
    refusal = f"this is {version}" if version >= "0.6.0" else "Sluice 0.5.0 or earlier and the node"
    told = eventually(lambda: refusal in said.read_text())
    expect(told and archive.poll() != 0, said.read_text())
    archive.kill()  # That of 0.5.0 waits for other nodes.
    archive.wait()
    assert cluster.steps() == [2, 3, 4]

    cluster.sluice(*words).must()
    assert np.array_equal(opened()["a"], [filled(64, value)["a"] for value in (0, 1, 12, 13, 14)])
