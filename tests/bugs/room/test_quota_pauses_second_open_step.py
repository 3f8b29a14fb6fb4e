"""A rank that fills two steps at once under a tight quota waits for ever.

Cause: the second step gave its room back to keep to the cap, so the first was never finished.
"""

import pytest

from lab import KIB, Lab, declaration, error_of, expect, filled


@pytest.mark.parametrize(("puts", "part", "cap"), [(4, 100 * KIB, 1600 * KIB), (40, 160, 36 * KIB)])
def test_quota_pauses_second_open_step(
    lab: Lab, trigger: bool, puts: int, part: int, cap: int
) -> None:
    cluster = lab.up("--nodes", 5)
    cluster.sluice("quota", "s", "--memory", cap if trigger else 2 * cap).must()
    client, declared = cluster.connect(), declaration(puts * part, fill_timeout=3600)
    model, reader = client.writer("s"), client.reader("s", "g")
    values = [filled(puts * part, step)["a"] for step in range(2)]
    for step in range(2):
        client.declare("s", step, declared)

    def write() -> None:
        for at in range(0, puts * part, part):
            for step in range(2):
                piece = {"a": values[step][at : at + part]}
                model.put(step, piece, declared, start=(at,), seal=at + part == puts * part)

    error = error_of(write)
    expect(error is None, error)
    for step in range(2):
        assert (reader.open(step)["a"][:] == values[step]).all()
