"""An archive that comes too late for every step names them, and fails."""

from lab import Lab, expect
from lab.archives import archive, steps_in
from lab.models import put


def test_second_archive_misses_freed_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    if not trigger:
        cluster.sluice("subscribe", "s", "daily").must()
    with cluster.connect().writer("s") as writer:
        put(writer, *range(8), consumers={})
    archive(cluster, to="hours").must()
    second = archive(cluster, "--group", "daily", "--mean", 4, to="days")
    rows = steps_in("days")
    wanted = (1, [], True) if trigger else (0, [0, 4], False)
    expect((second.code, rows, "Missed 8 steps" in second.text) == wanted, f"{rows} after {second}")
