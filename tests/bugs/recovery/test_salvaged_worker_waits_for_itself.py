"""A worker that holds a step through a reboot does not stand by for itself."""

import sluice
from lab import MIB, Lab, declaration, expect, filled


def test_salvaged_worker_waits_for_itself(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3, "--flash", "256MiB")
    client = cluster.connect()
    client.set_quota("s", memory=8 * MIB)  # So that steps go to flash.
    writer = client.writer("s")
    for step in range(16):
        writer.put(step, filled(MIB, step), declaration(MIB))
    status = cluster.await_status(lambda now: sum(step["durable"] for step in now["buffers"]) >= 10)
    first = min(step["step"] for step in status["buffers"] if step["durable"])

    worker = client.worker("s", "g", timeout=15)
    for _ in range(first):
        worker.next().release()
    held = worker.next()
    client.rewind("other", 0)  # It returns once the ledger is on disk.
    if trigger:
        cluster.reboot()
    client.rewind("s", 16)
    client.close_stream("s")

    while True:
        try:
            worker.next().release()
        except (sluice.errors.DataLostError, sluice.errors.RewoundError) as error:
            in_doubt = error.step or 0
            assert in_doubt > held.number
            assert (held["a"][:] == filled(MIB, held.number)["a"]).all()
        except sluice.SluiceError as error:
            ending = error
            break
    expect(
        isinstance(ending, sluice.errors.EndOfStreamError), f"the only worker is told: {ending!r}"
    )
