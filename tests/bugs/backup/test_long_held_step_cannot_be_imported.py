"""A step that is held behind many gaps can be exported and imported."""

import random
from itertools import accumulate

from lab import Lab, declaration, expect, filled


def test_long_held_step_cannot_be_imported(lab: Lab, trigger: bool) -> None:
    first = lab.up()
    client = first.connect()
    draw = random.Random(1)
    numbers = list(accumulate(draw.randint(2, 50) if trigger else 10 for _ in range(10_000)))
    client.subscribe("s", "restarts", arrays="state")
    unread = numbers[5]
    values, for_nobody, for_g = filled(8), declaration(8, consumers={}), declaration(8)
    with client.writer("s") as model:
        for number in numbers:
            model.put(number, values, for_g if number == unread else for_nobody)
    assert first.steps() == [unread]
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="second")
    imported = second.sluice("import", "--from", "saved")
    expect(second.steps() == [unread], f"the export succeeded, but the import says: {imported.err}")
