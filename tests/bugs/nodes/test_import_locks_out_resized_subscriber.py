"""A job of the newest size takes over all unfinished steps, a group may subscribe before a run, and
an imported stream continues.

A subscribed group of two ranks has read a step, the model has rewound and put it again, and the job
ends with an export before the group has heard of the rewind. In the next job the analysis has one
rank. It subscribes with that size as it starts, which is before `sluice import` runs.

Its reader should get `rewound`, and then the step. It gets `conflict` for ever: "has gone on with
ranks=2, so a job of 1 has not had all of its steps". To subscribe again changes nothing, and a job
of two gets "now has ranks=1". So nobody can read, and the backlog holds the model up. If it
subscribes after the import, all is well.

Cause: the import takes the record's `Group`, with `latest_ranks` and `read_with` of the old
cluster. `ImportSubscriptions` (src/core/rules/subscriptions.cpp) keeps the subscription that is
here, but skips `DealAgain`, and so `NoteLatestRanks`, for it. `CheckMayTakeNews`
(src/core/steps/group_ranks.cpp) then takes the present job for a replaced one.

Rule: a group has one present size. Whatever merges records sets it again from the subscription, or
`CheckMayTakeNews` asks `PresentRanks` and no copy of it.
"""

import sluice
from lab import Lab, declaration, error_of, expect, filled, open_bug

LAYOUT = declaration(8, consumers={})


@open_bug("import_locks_out_resized_subscriber")
def test_import_locks_out_resized_subscriber(lab: Lab, trigger: bool) -> None:
    first, second = (lab.up("--nodes", 3, name=name) for name in "ab")
    client = first.connect()
    client.subscribe("s", "maps", ranks=2)
    client.writer("s").put(0, filled(8, 1), LAYOUT)
    for rank in range(2):
        client.reader("s", "maps", rank, ranks=2).next().release()
    client.rewind("s", 0)
    with client.writer("s") as writer:
        writer.put(0, filled(8, 2), LAYOUT)
    first.sluice("export", "--to", "saved").must()

    client = second.connect()
    if trigger:
        client.subscribe("s", "maps", ranks=1)
    second.sluice("import", "--from", "saved").must()
    client.subscribe("s", "maps", ranks=1)
    reader = client.reader("s", "maps", 0, ranks=1, timeout=20)
    told = error_of(reader.next)
    expect(isinstance(told, sluice.errors.RewoundError), told)
    assert reader.next()["a"][0] == 2
