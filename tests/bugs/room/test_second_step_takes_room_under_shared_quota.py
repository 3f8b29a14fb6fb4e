"""A shared quota that holds the largest step of each stream lets a model finish, though some of its
ranks run ahead."""

from functools import partial

import pytest

from lab import MIB, Lab, declaration, expect, filled, refusal_of


def test_second_step_takes_room_under_shared_quota(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 6, "--memory", "128MiB").connect()
    client.set_quota("m-*", memory=68 * MIB)
    large, small, part = 28 * MIB, MIB, 16 * MIB
    surface, reader = client.writer("m-surface"), client.reader("m-surface", "g")
    for step, size in enumerate((large, small)):
        surface.put(step, filled(size), declaration(size))
        reader.next().release()

    # The rank that writes the surface comes to the ocean only afterwards.
    ocean = client.writer("m-ocean", 1)
    declared = declaration(part + 1, participants=2, fill_timeout=600)
    ocean.put(0, filled(part), declared, start=(1,))
    if trigger:
        refusal_of(partial(ocean.put, 1, filled(part), declared, start=(1,), timeout=2))
    error = refusal_of(partial(surface.put, 2, filled(large), declaration(large), timeout=20))
    expect(error is None, error)


@pytest.mark.parametrize(("quota", "open_steps"), [(68, 2), (200, 0)])
@pytest.mark.usefixtures("one_run")
def test_processes_take_turns_under_shared_quota(lab: Lab, quota: int, open_steps: int) -> None:
    """One puts two steps before the other begins. They declare that, or have room for it."""
    cluster = lab.up("--nodes", 6, "--memory", "128MiB")
    client = cluster.connect()
    client.set_quota("m-*", memory=quota * MIB)
    surface, reader = client.writer("m-surface"), client.reader("m-surface", "g")
    for step, size in enumerate((28 * MIB, MIB)):
        surface.put(step, filled(size), declaration(size))
        reader.next().release()
    part = 16 * MIB
    declared = declaration(part + 1, participants=2, fill_timeout=600, open_steps=open_steps)
    late, early = (cluster.connect().writer("m-ocean", rank) for rank in range(2))
    for step in range(2):
        early.put(step, filled(part), declared, start=(1,))
    for step in range(2):
        late.put(step, filled(1), declared)
