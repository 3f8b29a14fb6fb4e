"""Steps before the first multiple of `--every` are never in the way, and are not lost either."""

from pathlib import Path

import numpy as np

from lab import MIB, Lab, declaration, error_of, expect, noise
from lab.archives import archive, opened, start_archive, steps_in
from lab.models import put


def shelved() -> dict[int, list[float]]:
    return {
        int(step.name): opened(step, consolidated=False).a.values.tolist()
        for step in Path("out/.sluice").glob("before-*/s/[0-9]*")
    }


def test_mistyped_every_frees_first_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    archiver = start_archive(lab, "--every", 30 if trigger else 3)
    with cluster.connect().writer("s") as model:
        put(model, *range(1, 7), queue_limit=1)
    assert archiver.wait() == int(trigger)
    if trigger:
        archive(cluster, "--every", 3).must()
    assert steps_in() == ([6] if trigger else [3, 6])
    kept = {step: [step] * 4 for step in range(1, 6) if trigger}
    expect(shelved() == kept, f"steps 1 to 5 are freed, and the folder has {shelved()}")


def test_busy_archive_yields_nothing(lab: Lab, trigger: bool) -> None:
    """The archive is never idle, since it keeps hearing that its own model is lost."""
    cluster = lab.up("--nodes", 6)
    cluster.sluice("subscribe", "s", "archive", "--from-oldest").must()
    model = lab.rank("""
        writer = client.writer("s")
        for hour in range(1, 21):
            field = np.random.default_rng(hour).integers(0, 256, 4 << 20, np.uint8)
            writer.put(hour, {"a": field}, declaration(field.size, consumers={}, fill_timeout=3))
        print()
        input()
    """)
    if trigger:
        model.kill()
        cluster.await_status(lambda now: now["streams"][0]["lost_count"] == 1)
    archiver = start_archive(lab, "--every", 24)

    dump = np.frombuffer(noise(64 * MIB), np.uint8)
    dumps = cluster.connect().writer("dumps", timeout=120)
    error = error_of(lambda: dumps.put(0, {"a": dump}, declaration(dump.size)))
    assert archiver.poll() is None
    expect(error is None, error)
