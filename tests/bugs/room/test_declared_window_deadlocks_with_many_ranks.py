"""A model of 4,096 ranks fills its declared window of eight steps, which its reader keeps open."""

from lab import Lab, declaration, error_of, expect, filled

PART, OPEN_STEPS = 256, 8


def test_declared_window_deadlocks_with_many_ranks(lab: Lab, trigger: bool) -> None:
    ranks = 4096 if trigger else 512
    client = lab.up("--nodes", 4, "--flash", "256MiB").connect()
    declared = declaration(
        ranks * PART, participants=ranks, open_steps=OPEN_STEPS, fill_timeout=600
    )
    writers = [client.writer("s", rank) for rank in range(ranks)]
    reader, part, kept = client.reader("s", "g"), filled(PART), []

    for step in range(OPEN_STEPS):
        puts = [
            writer.start_put(step, part, declared, start=(rank * PART,), timeout=30)
            for rank, writer in enumerate(writers)
        ]
        for put in puts:
            error = error_of(put.wait)
            expect(error is None, f"step {step} of the declared window: {error!r}")
        kept.append(reader.next())
