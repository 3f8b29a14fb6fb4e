"""A shared quota that holds the largest step of each stream lets a model finish, though some of its
ranks run ahead."""

from functools import partial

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
