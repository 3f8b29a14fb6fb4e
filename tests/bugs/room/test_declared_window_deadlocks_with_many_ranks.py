"""A model of 4,096 ranks that declares `open_steps` deadlocks with its reader at the fourth step,
alone in a cluster that is nine tenths empty and has flash.

Trigger: thousands of ranks, and a reader that keeps steps open for a mean, with every duty of
docs/guarantees.md met. The window is accepted. The put then gets "the ledger is full; step 0 must
be released first" for ever. On nodes of 256 MiB, with 98% of memory free, the sixth step waits.
Without `open_steps` the same happens, and the put is not told what to declare.
Cause: src/core/budget/loan.cpp (`MayBorrow`) lets only two steps of a stream borrow for their
records, and an open step's catalog cannot leave the ledger. `CheckEverFits` and the windows count
only the bytes of data.
"""

from functools import partial

from lab import Lab, declaration, error_of, expect, filled, open_bug
from sluice.errors import TooLargeError

PART, OPEN_STEPS = 256, 8


@open_bug("declared_window_deadlocks_with_many_ranks")
def test_declared_window_deadlocks_with_many_ranks(lab: Lab, trigger: bool) -> None:
    ranks = 4096 if trigger else 512
    client = lab.up("--nodes", 4, "--flash", "256MiB").connect()
    declared = declaration(
        ranks * PART, participants=ranks, open_steps=OPEN_STEPS, fill_timeout=600
    )
    if isinstance(error_of(partial(client.declare, "s", 0, declared)), TooLargeError):
        assert trigger
        return  # A window that cannot be held may be refused at the start.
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
