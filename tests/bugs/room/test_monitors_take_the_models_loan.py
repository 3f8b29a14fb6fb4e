"""Two slow monitors, each with a step open, do not stop a model whose records need a loan."""

from lab import Lab, declaration, error_of, expect, filled

RANKS, PART = 12_000, 16


def test_monitors_take_the_models_loan(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 4, "--flash", "256MiB").connect()
    monitors = ["first", "second"] if trigger else ["first"]
    for monitor in monitors:
        client.subscribe("s", monitor, max_lag=1)
    declared = declaration(RANKS * PART, participants=RANKS, fill_timeout=600)
    writers = [client.writer("s", rank) for rank in range(RANKS)]
    reader, part, kept = client.reader("s", "g"), filled(PART), []

    for step in range(3):
        puts = [
            writer.start_put(step, part, declared, start=(rank * PART,), timeout=45)
            for rank, writer in enumerate(writers)
        ]
        for put in puts:
            error = error_of(put.wait)
            expect(error is None, f"step {step} waits for the monitors: {error!r}")
        if step < len(monitors):
            kept.append(client.reader("s", monitors[step]).open(step))
        reader.next().release()
