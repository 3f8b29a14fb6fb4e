"""A restart keeps every step, though a backlog's pages have taken the logs' room in /dev/shm."""

import shutil

import sluice
from lab import MIB, Lab, declaration, error_of, eventually, expect, filled, shell

STEPS = 200


def test_pages_starve_logs_of_short_arenas(lab: Lab, trigger: bool) -> None:
    shell(f"mount -o remount,size={3500 if trigger else 4000}m /dev/shm")
    cluster = lab.nodes(3, "--memory", "1300MiB", "--threads", 2)
    cluster.start_all()
    assert not trigger or eventually(lambda: shutil.disk_usage("/dev/shm").free < 32 * MIB)
    writer = cluster.connect().writer("s")

    def put(step: int) -> sluice.SluiceError | None:
        # The attribute stands in for the records of many ranks.
        declared = declaration(64, attrs={"history": f"{step:8}" * 25_000})
        return error_of(lambda: writer.put(step, filled(64), declared, timeout=10))

    taken = next((step for step in range(STEPS) if put(step)), STEPS)
    assert taken > 20
    cluster.reaches(lambda now: not now["protected"], 5)
    for step in range(taken, taken + 5):
        if put(step):
            break
    before = cluster.sluice("status").text
    cluster.kill(0, 1, 2)
    cluster.start_all()
    left = len(cluster.steps())
    expect(left >= taken, f"{left} of {taken} steps are left. Before the restart:\n{before[:900]}")
