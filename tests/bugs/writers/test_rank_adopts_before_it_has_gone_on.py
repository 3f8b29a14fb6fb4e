"""No step is half of each of two named runs (runs.md). The model is restarted without a rewind."""

import pytest

import sluice
from lab import Cluster, Lab, declaration, error_of, expect, filled

OLD_RANK = """
    if "{settings}":
        settings = [step.keep() for step in client.reader("settings", "g")]
        settings[0].read()
    if "{settings}" == "released":
        settings[0].release()
    writer = client.writer("s", 0, run="old")
    writer.put(0, filled(1, 1), declaration(2, participants=2, fill_timeout=1))
    print()
    time.sleep(1000)
"""


def restart(lab: Lab, cluster: Cluster, *, settings: str = "") -> sluice.Writer:
    """Leaves step 0 with the dead run's rank 0 and the new one's rank 1, which it gives."""
    old = lab.rank(OLD_RANK.format(settings=settings))
    old.kill()
    old.wait()
    cluster.await_status(lambda now: any(step["state"] == "incomplete" for step in now["buffers"]))
    other = cluster.connect().writer("s", 1, run="new")
    held = cluster.connect().writer("s", 0, run="new")
    other.put(0, filled(1, 2), start=(1,))
    held.detach()
    return other


def expect_no_mixed_step(cluster: Cluster) -> None:
    reader = cluster.connect().reader("s", "g", timeout=2)
    if not error_of(reader.next):
        expect(False, f"step 0 is half of each run: {reader.open(0)['a'][:]}")


def test_wait_for_declaration_adopts_dead_runs_part(lab: Lab, trigger: bool) -> None:
    """Rank 0 begins step 1 before it puts step 0. It neither seals that, nor waits for room."""
    cluster = lab.up()
    other = restart(lab, cluster)
    halves = declaration(2, participants=2)
    if not trigger:
        other.put(1, filled(1, 2), halves, start=(1,))
    rank = cluster.connect().writer("s", 0, run="new")
    error_of(lambda: rank.put(1, filled(1, 2), seal=False, timeout=3))
    expect_no_mixed_step(cluster)


def test_wait_for_room_adopts_dead_runs_part(lab: Lab, trigger: bool) -> None:
    """Rank 0 begins step 1 before it puts step 0, and there is no room for both."""
    cluster = lab.up()
    other = restart(lab, cluster)
    halves = declaration(2, participants=2, queue_limit=1 if trigger else 2)
    rank = cluster.connect().writer("s", 0, run="new")
    error_of(lambda: rank.put(1, filled(1, 2), halves, seal=False, timeout=3))
    expect_no_mixed_step(cluster)
    other.detach()


def test_later_seal_adopts_dead_runs_part(lab: Lab, trigger: bool) -> None:
    """Rank 0 seals step 1 before it puts step 0."""
    cluster = lab.up()
    other = restart(lab, cluster)
    rank = cluster.connect().writer("s", 0, run="new")
    halves = declaration(2, participants=2)
    assert "rewind" in str(error_of(lambda: rank.put(1, filled(1, 2), halves, seal=trigger)))
    expect_no_mixed_step(cluster)
    other.detach()


@pytest.mark.parametrize("settings", ["kept", "released"])
def test_reading_settings_makes_close_adopt(lab: Lab, trigger: bool, settings: str) -> None:
    """Rank 0 reads what settings there are, and closes before it has put anything."""
    cluster = lab.up()
    with cluster.connect().writer("settings") as writer:
        writer.put(0, filled(8), declaration(8))
    other = restart(lab, cluster, settings=settings if trigger else "")
    client = cluster.connect()
    found = [step.keep() for step in client.reader("settings", "g")]
    assert len(found) == (0 if trigger and settings == "released" else 1)
    client.writer("s", 0, run="new").close()
    expect_no_mixed_step(cluster)
    other.detach()
