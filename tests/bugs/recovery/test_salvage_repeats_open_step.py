"""After a reboot, a reader's `Next` does not return a kept step that it still has open."""

import sluice
from lab import MIB, Lab, declaration, expect, filled


def test_salvage_repeats_open_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3, "--flash", "256MiB")
    client = cluster.connect()
    client.set_quota("s", memory=6 * MIB)  # So that steps go to flash.
    writer = client.writer("s")
    for number in range(14):
        writer.put(number, filled(MIB, number), declaration(MIB))
    status = cluster.await_status(lambda now: sum(step["durable"] for step in now["buffers"]) >= 10)
    first = min(step["step"] for step in status["buffers"] if step["durable"])

    reader = client.reader("s", "g", timeout=30)
    for _ in range(first):
        reader.next().release()
    previous = reader.next()
    seen = [previous.number]
    client.rewind("other", 0)  # It returns once the ledger is on disk.
    if trigger:
        cluster.reboot()
    else:
        cluster.kill()
        cluster.up()
    while len(seen) < 2:
        try:
            step = reader.next()
        except sluice.errors.DataLostError as error:
            print(repr(error))
            in_doubt = error.step or 0
            assert in_doubt > first + 1
            continue
        assert (step["a"][:] == filled(MIB, step.number)["a"]).all()
        seen.append(step.number)
    expect(seen == [first, first + 1], f"one reader's Next returned the steps {seen}")
