"""A step with `keep_newest` stays, although one with a higher number was aborted."""

from lab import Lab, declaration, error_of, expect, filled


def test_aborted_step_ends_keep_newest(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    grid = declaration(100, consumers={}, keep_newest=True)
    with client.writer("mesh") as writer:
        if trigger:
            writer.put(1, filled(100), grid)
            client.abort("mesh", 1)
        writer.put(0, filled(100), grid)
    error = error_of(lambda: client.observer("mesh", timeout=10).open(0)["a"][:])
    expect(error is None, f"the stream's only step is gone: {error}")
