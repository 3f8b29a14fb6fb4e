"""A group that had finished a closed stream is told if a step that reopened it is then lost.

A model crashes, and the operator ends its stream by `sluice close`. The next job puts a step, which
is acknowledged, and all hosts reboot at once. Another group has a backlog.
"""

import os
import shutil
import signal

import pytest

from lab import Lab, await_exit, declaration, error_of, expect, filled
from sluice.errors import DataLostError

GROUPS = {"done": 1, "slow": 1}


@pytest.mark.parametrize("model", ["crashed", "running"])
def test_spared_group_misses_lost_step(lab: Lab, trigger: bool, model: str) -> None:
    cluster = lab.up("--nodes", 3)
    client, layout = cluster.connect(), declaration(8, consumers=GROUPS)
    writer = client.writer("s")
    writer.put(0, filled(8), layout)
    if model == "crashed":
        writer.detach()
        lab.rank("writer = client.writer('s'); writer.put(1, filled(8), declaration(8, "
                 f"consumers={GROUPS})); print(); input()").kill()  # fmt: skip
    else:
        writer.put(1, filled(8), layout)
    if not trigger:
        client.writer("s").close()
    cluster.sluice("close", "s").must()
    reader = client.reader("s", "done")
    for _ in range(2):
        reader.next().release()
    nodes = cluster.nodes()
    cluster.sluice("subscribe", "other", "any").must()  # It returns once the disks know all this.

    if model == "crashed" or not trigger:
        writer = client.writer("s")
    writer.put(2, filled(8), layout)
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    await_exit(node["pid"] for node in nodes)
    for node in nodes:
        shutil.rmtree(node["data_dirs"][0])
    cluster.up()
    error = error_of(cluster.connect().reader("s", "done").next)
    expect(isinstance(error, DataLostError), f"step 2 is gone, and its reader gets {error!r}")
