"""A step that is all holes becomes durable with the backlog around it."""

import sluice
from lab import MIB, Lab, Status, expect, filled


def test_step_without_bytes_is_never_durable(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--flash", "256MiB")
    layout = sluice.Declaration([sluice.Array("a", "uint8", 8 * MIB, fill=0)], consumers={"g": 1})
    with cluster.connect().writer("s") as model:
        for step in range(12):
            model.put(step, {} if trigger and step == 6 else filled(8 * MIB, step + 1), layout)

    def durable(status: Status) -> set[int]:
        return {each["step"] for each in status["buffers"] if each["durable"]}

    cluster.await_status(lambda now: durable(now) >= set(range(1, 12)) - {6})
    is_durable = cluster.reaches(lambda now: 6 in durable(now), 10)
    cluster.reboot()
    cluster.await_status(lambda now: now["quorum"] and now["buffers"])

    kept = cluster.steps()
    assert {5, 7} <= set(kept)
    expect(is_durable and 6 in kept, f"the reboot kept steps {kept}")
