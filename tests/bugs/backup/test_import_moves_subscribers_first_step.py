"""An import keeps the first step that a subscriber was promised."""

from lab import Lab, declaration, expect, filled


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
    second.sluice("import", "--from", "saved").must()
    read = []
    for step in client.reader("s", "plots"):
        read.append(step.number)
        step.release()
    expect(read == list(range(6)), f"it was to miss none from step 0, and got {read}")
