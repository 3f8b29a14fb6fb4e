"""Steps with `keep_newest` that a monitor has skipped are never freed, and fill the ledger.

Trigger: two streams have monitors that lag, and one monitor's steps have filled a ledger that
cannot borrow, as with `--ledger-memory`. In the other stream, which has `keep_newest`, each step
then stays although no group holds it and later ones exist. Hundreds pile up, until they have the
whole ledger.
"""

from lab import Lab, declaration, error_of, expect, filled


def test_skipped_newest_step_is_never_freed(lab: Lab, trigger: bool) -> None:
    client = lab.up("--ledger-memory", "6MiB").connect()
    client.subscribe("log", "monitor", max_lag=100_000 if trigger else 100)
    client.subscribe("s", "monitor", max_lag=1)
    log, model, values = client.writer("log"), client.writer("s"), filled(8)
    plain, kept = declaration(8, consumers={}), declaration(8, consumers={}, keep_newest=True)
    for step in range(1500):
        log.put(step, values, plain)
        model.put(step, values, kept)
    error_of(lambda: client.reader("s", "monitor", timeout=5).next().release())
    left = client.observer("s").steps()
    expect(len(left) <= 1, f"{len(left)} steps that nobody holds are not freed: {left[:5]} ...")
