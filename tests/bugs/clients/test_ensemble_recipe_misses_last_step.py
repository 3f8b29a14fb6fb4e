"""An ensemble's reader that repeats a cycle, as the manual opens it, still reads the last step."""

import re
from typing import Any

import sluice
from lab import ROOT, Lab, declaration, error_of, expect, filled

MEMBERS, STEPS = ("a", "b"), 3


def test_ensemble_recipe_misses_last_step(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    recipe: dict[str, Any] = {}
    exec(re.findall(r"```py\n(.*?)```", (ROOT / "docs/ensembles.md").read_text(), re.S)[0], recipe)
    readers = [client.reader(member, "g") for member in MEMBERS]

    def run_member(member: str) -> None:
        with client.writer(member) as writer:
            for number in range(STEPS):
                writer.put(number, filled(8), declaration(8))

    def open_cycle(number: int) -> list[sluice.Step]:
        return [recipe["open_member"](reader, number) for reader in readers]

    def read_all() -> None:
        for number in range(STEPS):
            for step in open_cycle(number):
                step.release()

    for member in MEMBERS:
        run_member(member)
    opened = open_cycle(0) if trigger else []
    client.rewind("b", 0)
    run_member("b")
    assert not opened or isinstance(error_of(opened[1].read), sluice.errors.RewoundError)

    error = error_of(read_all)
    expect(error is None, f"the last steps are unread, and the reader got {error!r}")
