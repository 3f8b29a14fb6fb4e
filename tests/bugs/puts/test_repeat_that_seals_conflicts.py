"""A new run may repeat a dead run's unsealed box and seal in one put."""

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
