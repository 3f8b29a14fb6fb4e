"""A step that stores no bytes never turns durable, so a reboot loses it from the middle of a
backlog that is on flash.

Trigger: one step of a spilled backlog is all holes, such as an hour with no particles or events,
and then all hosts reboot. Its neighbours survive. Readers get `data_lost`, and the model must go
back to a checkpoint before it.
Cause: src/node/leader/spill_policy.cpp (FindCandidates) passes over a step with no stored bytes,
and a salvage keeps only steps that were sent to flash.
"""

import sluice
from lab import MIB, Lab, Status, expect, filled, open_bug


@open_bug("step_without_bytes_is_never_durable")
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
