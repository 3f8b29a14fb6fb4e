"""A repeated put succeeds if its nodes hold it, whatever they lack of other steps."""

import pytest

from lab import PATIENCE, Lab, Status, expect, open_bug
from lab.flash import content, device, put_backlog, start_with_devices


@open_bug("repeat_waits_for_repair_of_other_step")
def test_repeat_waits_for_repair_of_other_step(lab: Lab, trigger: bool) -> None:
    """Two of three nodes restart with their memory, while their flash folders are away."""
    cluster = start_with_devices(lab, 3)
    put_backlog(cluster)
    cluster.put(0, content(0), stream="in_memory")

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
    if not cluster.gives(0, content(0), "in_memory", wait=PATIENCE):
        (step,) = (each for each in cluster.status()["buffers"] if each["stream"] == "in_memory")
        assert step["memory_bytes"] < step["flash_bytes"], step
        pytest.skip("the step had left memory for flash")

    repeat = cluster.try_put(0, content(0), stream="in_memory", wait=5 if trigger else PATIENCE)
    expect(repeat.code == 0, repeat)
