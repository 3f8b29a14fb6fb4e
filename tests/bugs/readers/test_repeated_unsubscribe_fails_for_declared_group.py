"""Repeating the `unsubscribe` of a declared group's workers fails as soon as the model has declared
another step.
"""

from lab import Lab, declaration, expect, filled


def test_repeated_unsubscribe_fails_for_declared_group(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    model = client.writer("s")
    model.put(0, filled(100), declaration(100))
    client.worker("s", "g")
    cluster.sluice("unsubscribe", "s", "g").must()
    if trigger:
        model.put(1, filled(100), declaration(100))
    repeat = cluster.sluice("unsubscribe", "s", "g")
    expect(repeat.code == 0, f"the repeat failed: {repeat.err}")
