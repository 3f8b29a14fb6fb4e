"""Workers get the model's later steps, although a higher number was declared and aborted."""

from lab import Lab, declaration, expect, filled


def test_subscriber_begins_past_aborted_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    with client.writer("s") as model:
        for number in range(3):
            model.put(number, filled(100), declaration(100))
        if trigger:
            client.declare("s", 1000, declaration(100))
            client.abort("s", 1000)
        worker = client.worker("s", "plots", timeout=10)
        for number in range(3, 10):
            model.put(number, filled(100), declaration(100))
    for step in client.reader("s", "g"):
        step.release()

    done = []
    for step in worker:
        done.append(step.number)
        step.release()
    expect(done == list(range(3, 10)), f"the worker ended cleanly after {done}")
