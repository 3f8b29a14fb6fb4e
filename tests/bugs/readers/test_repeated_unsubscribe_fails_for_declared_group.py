"""Repeating the `unsubscribe` of a declared group's workers fails as soon as the model has declared
another step.

Cause: src/core/steps/groups.cpp (`FixGroups`) takes the group off `subscriptions.left` at the next
declaration, and src/core/rules/subscriptions.cpp (`Apply(Unsubscribe)`) then excuses only a call
that began before the first one.
"""

from lab import Lab, declaration, expect, filled, open_bug


@open_bug("repeated_unsubscribe_fails_for_declared_group")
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
