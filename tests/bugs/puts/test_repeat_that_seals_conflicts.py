"""A new run's one put repeats the unsealed box of a dead run, and seals. It gets `conflict`.

Cause, by reading: `ObjectionToNewcomer` in src/core/steps/runs.cpp finds that the rank `Owes` a
repeat, and does not count the sealing put's own box as that.

Rule: a sealing put is judged as its box, and then its seal.
"""

from lab import Lab, declaration, error_of, expect, filled


def test_repeat_that_seals_conflicts(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    client.writer("s", run="first").put(0, filled(100), declaration(100), seal=False)
    model = client.writer("s", run="second")
    error = error_of(lambda: model.put(0, filled(100), declaration(100), seal=trigger))
    expect(error is None, error)
    if not trigger:
        model.put(0, [])
    assert (client.reader("s", "g").next()["a"][:] == filled(100)["a"]).all()
