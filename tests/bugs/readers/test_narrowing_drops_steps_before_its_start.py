"""Narrowing `every` frees no step from before the one that the call returns."""

from lab import Lab, declaration, expect, filled


def test_narrowing_drops_steps_before_its_start(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    client.subscribe("s", "maps", every=2 if trigger else 1)
    with client.writer("s") as model:
        for step in range(8):
            model.put(step, filled(8), declaration(8, consumers={}))
    held = cluster.steps()

    first = client.subscribe("s", "maps", every=4)
    due = [step for step in held if step < first or step % 4 == 0]
    expect(
        cluster.steps() == due,
        f"the new terms were to begin at step {first}, and of {held} only "
        f"{cluster.steps()} are left",
    )
