"""The manual's reader of an ensemble releases no step that its caller still works on."""

from typing import Any

from lab import ROOT, Lab, declaration, expect, filled

STEPS = 4


def test_ensemble_recipe_releases_held_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    with client.writer("member") as writer:
        for number in range(STEPS):
            writer.put(number, filled(8, number), declaration(8))
    recipe: dict[str, Any] = {}
    exec((ROOT / "docs/ensembles.md").read_text().split("```py\n")[1].split("```")[0], recipe)
    reader = client.reader("member", "g")

    together = STEPS if trigger else 1  # As for a smoother, which needs several cycles.
    for first in range(0, STEPS, together):
        window = [recipe["open_member"](reader, first + each) for each in range(together)]
        left = cluster.steps("member")
        expect(left == list(range(first, STEPS)), f"from step {first} on, only {left} are left")
        for step in window:
            assert all((step[name][:] == put).all() for name, put in filled(8, step.number).items())
            step.release()
    assert cluster.steps("member") == []
