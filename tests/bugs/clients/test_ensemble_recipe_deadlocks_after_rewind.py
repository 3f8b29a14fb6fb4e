"""The manual's reader of an ensemble goes on after a member's rewind to an earlier step."""

import threading
from typing import Any

import sluice
from lab import MIB, ROOT, Lab, declaration, error_of, eventually, expect, filled

SIZE, NOW = 6 * MIB, 10


def test_ensemble_recipe_deadlocks_after_rewind(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    reader = client.reader("member-0", "g", timeout=2)

    def run(writer: sluice.Writer, steps: range) -> None:
        for step in steps:
            writer.put(step, filled(SIZE, step), declaration(SIZE), timeout=40)

    first_life = client.writer("member-0")
    for step in range(NOW):
        run(first_life, range(step, step + 1))
        reader.open(step).release()

    checkpoint = 0 if trigger else NOW
    client.rewind("member-0", checkpoint)
    second_life = cluster.connect().writer("member-0")
    steps = range(checkpoint, NOW + 1)
    threading.Thread(target=lambda: error_of(lambda: run(second_life, steps)), daemon=True).start()

    recipe: dict[str, Any] = {}
    exec((ROOT / "docs/ensembles.md").read_text().split("```py\n")[1].split("```")[0], recipe)
    opened: list[sluice.Step] = []
    threading.Thread(
        target=lambda: opened.append(recipe["open_member"](reader, NOW)), daemon=True
    ).start()
    expect(eventually(lambda: opened, 30), f"the cluster holds {cluster.steps('member-0')}")
    assert all((opened[0][name][:] == put).all() for name, put in filled(SIZE, NOW).items())
    opened[0].release()
    assert cluster.steps("member-0") == []
