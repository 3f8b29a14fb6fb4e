"""A step that stays unread while many later ones are freed is exported, but cannot be imported.

Trigger: the freed steps after an unread one have more gaps than a stream remembers (8,192 notes).
Uneven step numbers do that, and so does the backlog of a subscriber with `every=3`. The export
exits with 0, so the old cluster is discarded. The import exits with 1 and brings no step at all,
and neither `--skip-gaps` nor `--restore` brings that one.
Cause: src/core/streams/history.cpp. NoteFreed closes the oldest gaps without sparing live steps, as
TrimHistories does, so the step counts as both live and freed. The export's record says freed.
Elsewhere, by the code: if a reboot loses that step, WasLost denies it, FirstMissing passes over it
in a stream that was written out of order, and `--restore` finds nothing missing. TrimHistories
spares no step that an import has yet to bring.
"""

import random
from itertools import accumulate

from lab import Lab, declaration, expect, filled, open_bug


@open_bug("long_held_step_cannot_be_imported")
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
