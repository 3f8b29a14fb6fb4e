"""Nodes that run with less memory than they asked for let a backlog's pages take their logs' room,
and a restart then loses every step.

Trigger: the nodes ask for more than /dev/shm holds, which the manual allows, and analysis falls
some dozens of steps behind. No other program takes any room, and the arenas are nearly empty. The
voters give their logs up, and the next restart of the nodes' processes drops all steps in memory.
Cause: an arena grows until half of the ledger's share is free (`OpenMemory` in
src/node/daemon.cpp), and that once for all nodes of the file system. But pages go there too, and
with the log they may take the whole share and any loan. A loan frees no page while the arena is
short, since what was never allocated already counts as lent (`Set` in src/store/loan.cpp). Pages
leave room on the disk, but none in the memory folder (`Mend` in src/node/catalogs/page_file.cpp).
"""

import shutil

import sluice
from lab import MIB, Lab, declaration, error_of, eventually, expect, filled, open_bug, shell

STEPS = 200


@open_bug("pages_starve_logs_of_short_arenas")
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
