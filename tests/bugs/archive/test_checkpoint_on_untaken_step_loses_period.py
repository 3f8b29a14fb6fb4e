"""A rewind to an announced checkpoint is exact, though the archive does not take that step."""

import sluice
from lab import PATIENCE, Lab, expect
from lab.archives import await_release, opened, start_archive
from lab.models import put


def test_checkpoint_on_untaken_step_loses_period(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    archiver = start_archive(lab, "--every", 2, "--mean", 12)

    def run(writer: sluice.Writer, steps: range) -> None:
        for step in steps:
            put(writer, step, attrs={"sluice_checkpoint": int(step == 11)} if trigger else {})

    writer = client.writer("s")
    run(writer, range(18))
    await_release(client)
    cluster.sluice("rewind", "s", 12).must()
    with client.writer("s") as writer:
        run(writer, range(12, 24))
    assert archiver.wait(PATIENCE) == 0

    store = opened()
    got = (
        store.step.values.tolist(),
        store.step_count.values.tolist(),
        store.a.values[:, 0].tolist(),
    )
    expect(got == ([0], [12], [11.0]), f"first step, count and mean of steps 0 to 22 are {got}")
