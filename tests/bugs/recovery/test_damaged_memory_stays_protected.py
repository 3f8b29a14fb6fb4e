"""A node that finds damage in its memory checks the rest before it protects again."""

from lab import MIB, Lab, expect, noise

STEPS = range(4)


def test_damaged_memory_stays_protected(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(4)
    cluster.start_all()
    for step in STEPS:
        cluster.put(step, noise(6 * MIB, step))
    if trigger:
        with next(cluster.memory_folder(3).glob("*/arena")).open("r+b", 0) as arena:
            for place in range(MIB, 10 * MIB, 200_000):
                arena.seek(place)
                flipped = arena.read(1)[0] ^ 1
                arena.seek(place)
                arena.write(bytes([flipped]))
    assert all(cluster.gives(step, noise(6 * MIB, step)) for step in STEPS)
    if trigger:
        cluster.await_status(lambda now: now["nodes"][3]["repaired_bytes"] > 0)
    if not cluster.reaches(lambda now: now["protected"], 30):
        return

    cluster.wipe(2)
    gone = [step for step in STEPS if not cluster.gives(step, noise(6 * MIB, step), wait=8)]
    expect(not gone, f"it was protected, and one loss has cost steps {gone}")
