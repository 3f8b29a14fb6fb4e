"""A repeated put succeeds if its nodes hold it, whatever they lack of other steps."""

import pytest

from lab import PATIENCE, Lab, Nodes, Status, expect, open_bug
from lab.flash import content, device, put_backlog, start_with_devices


def put_on_all_nodes(cluster: Nodes) -> str:
    """Returns the stream. A put that leaves out a shunned node takes twice its bytes."""
    for stream in (f"in_memory_{number}" for number in range(1000)):
        cluster.put(0, content(0), stream=stream)
        (step,) = (each for each in cluster.status()["buffers"] if each["stream"] == stream)
        if step["memory_bytes"] < 2 * len(content(0)):
            return stream
        cluster.release(0, stream).must()
    pytest.fail("a node is always left out")


@open_bug("repeat_waits_for_repair_of_other_step")
def test_repeat_waits_for_repair_of_other_step(lab: Lab, trigger: bool) -> None:
    """Two of three nodes restart with their memory, while their flash folders are away."""
    cluster = start_with_devices(lab, 3)
    put_backlog(cluster)
    stream = put_on_all_nodes(cluster)

    cluster.kill(1, 2)
    for node in 1, 2:
        if trigger:
            device(lab, node).rename(lab.folder / f"away-{node}")
        cluster.start(node)

    def are_back(now: Status) -> bool:
        joined = {node["pid"] for node in now["nodes"] if node["up"]}
        return bool(now["quorum"]) and joined == {each.pid for each in cluster.processes.values()}

    cluster.await_status(are_back)
    if not trigger:
        cluster.await_protected(3)
    if not cluster.gives(0, content(0), stream, wait=PATIENCE):
        (step,) = (each for each in cluster.status()["buffers"] if each["stream"] == stream)
        assert step["memory_bytes"] < step["flash_bytes"], step
        pytest.skip("the step had left memory for flash")

    repeat = cluster.try_put(0, content(0), stream=stream, wait=5 if trigger else PATIENCE)
    expect(repeat.code == 0, repeat)
