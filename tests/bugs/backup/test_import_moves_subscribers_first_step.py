"""An import moves a subscriber's first step past the one that `subscribe` returned, in silence.

Trigger: a group had joined late in the old cluster. The next job subscribes it with `first_step` or
`from_oldest` before the import, and is told that it will miss none from step 0. The import brings
steps 0 to 5, the group gets only 4 and 5, and the others are freed without it.
Cause: src/core/rules/subscriptions.cpp. ImportSubscriptions replaces `first` and `terms_from` with
the export's, also where those are later.
"""

from lab import Lab, declaration, expect, filled, open_bug


@open_bug("import_moves_subscribers_first_step")
def test_import_moves_subscribers_first_step(lab: Lab, trigger: bool) -> None:
    first = lab.up()
    client = first.connect()
    with client.writer("s") as model:
        for number in range(6):
            if trigger and number == 4:
                client.subscribe("s", "plots")
            model.put(number, filled(8), declaration(8))
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="second")
    client = second.connect()
    assert client.subscribe("s", "plots", first_step=0) == 0
    if second.sluice("import", "--from", "saved").code != 0:
        assert trigger
        return  # The operator was told.
    read = []
    for step in client.reader("s", "plots"):
        read.append(step.number)
        step.release()
    expect(read == list(range(6)), f"it was to miss none from step 0, and got {read}")
