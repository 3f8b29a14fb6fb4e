"""An import forgets how often a step was handed out, if its group was subscribed beforehand.

Trigger: each job's script subscribes the workers' group with its options, as the manual advises,
and then imports. A step that has crashed four workers comes back with `delivery` 2, so a limit on
deliveries is never reached across jobs. Until a worker joins, the group takes ordinary readers too.
Cause: `ImportSubscriptions` in src/core/rules/subscriptions.cpp. For a group that is there already,
ImportSubscriptions takes over the lag but not `workers`, so NoteEarlierDeliveries has nowhere to
note the count.
"""

from lab import Lab, declaration, expect, filled, open_bug


@open_bug("early_subscribe_resets_deliveries_at_import")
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
