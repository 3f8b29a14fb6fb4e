"""A group of workers keeps its deliveries, although it was subscribed before the import."""

from lab import Lab, declaration, expect, filled


def test_early_subscribe_resets_deliveries_at_import(lab: Lab, trigger: bool) -> None:
    first = lab.up()
    client = first.connect()
    client.subscribe("s", "plots", every=2)
    with client.writer("s") as model:
        model.put(0, filled(8), declaration(8, consumers={}))
    for _ in range(4):
        client.worker("s", "plots").next().unpin()
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="second")
    client = second.connect()
    if trigger:
        client.subscribe("s", "plots", every=2)
    second.sluice("import", "--from", "saved").must()
    delivery = client.worker("s", "plots").next().delivery
    expect(delivery >= 5, f"the step is handed out for the fifth time, as delivery {delivery}")
