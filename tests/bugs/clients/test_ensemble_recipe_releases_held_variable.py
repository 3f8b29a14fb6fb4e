"""The manual's reader of an ensemble releases no step that its caller still works on.

The caller has a step through one of its variables, or a lazy dataset, and releases it by number.
"""

from typing import Any

import pytest

from lab import ROOT, Lab, declaration, error_of, expect, filled


@pytest.mark.parametrize("lazy", [False, True])
def test_ensemble_recipe_releases_held_variable(lab: Lab, trigger: bool, lazy: bool) -> None:
    """In the control, the caller has the steps themselves too."""
    cluster = lab.up()
    client = cluster.connect()
    with client.writer("member") as writer:
        for number in range(3):
            writer.put(number, filled(8, number), declaration(8))
    recipe: dict[str, Any] = {}
    exec((ROOT / "docs/ensembles.md").read_text().split("```py\n")[1].split("```")[0], recipe)
    reader = client.reader("member", "g")
    steps = []

    def field(number: int) -> Any:
        step = recipe["open_member"](reader, number)
        if not trigger:
            steps.append(step)
        return (step.to_xarray(lazy=True) if lazy else step)["a"]

    window = [field(number) for number in range(3)]
    refusal = error_of(lambda: [int(each[0]) for each in window])
    expect(refusal is None, f"{refusal!r}, and only {cluster.steps('member')} are left")
    for number in range(3):
        reader.release(number)
