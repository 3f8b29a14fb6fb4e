"""Readers get no clean end if a writer's last step failed, wherever its put was refused."""

import sluice
from lab import Lab, declaration, error_of, expect, filled


def test_clean_end_after_refused_put(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    layout = declaration(100, expected_bytes=50, fill_timeout=1)
    with client.writer("s") as model:
        model.put(0, filled(50), layout)
        if not trigger:  # The same bytes in two puts, so that the ledger refuses them.
            model.put(1, filled(40), layout, seal=False)
        start = 0 if trigger else 40
        assert error_of(lambda: model.put(1, filled(60 - start), layout, start=(start,)))
    reader = client.reader("s", "g")
    reader.next().release()
    error = error_of(reader.next)
    expect(isinstance(error, sluice.errors.IncompleteError), f"after step 0: {error!r}")
