"""Two monitors with `max_lag` that each have one step open stop a model of many ranks, in a cluster
that is nearly empty and whose main reader keeps up.

Trigger: nothing is declared. The ranks' records need a loan, and two slow monitors are at different
steps. docs/subscriptions.md says that the step which a monitor has open takes no room from the
model. The model's puts crawl, and fail as `unavailable` ("does not answer", "has no leader") or as
`backpressure`. With 4,096 ranks, one monitor and a reader that keeps a step until it has the next
deadlock.
Cause: src/core/budget/loan.cpp (`MayBorrow`) gives the loan to the stream's first two steps with
catalogs, which are the monitors'. So the step that the reader needs next may not borrow. A guess at
the lost leader: each of its puts then searches in vain for room (`PruneTilings`, in
`FindMetadataRoom`), which holds up every node's control thread.
"""

from lab import Lab, declaration, error_of, expect, filled, open_bug

RANKS, PART = 12_000, 16


@open_bug("monitors_take_the_models_loan")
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
