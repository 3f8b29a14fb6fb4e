"""`--accept-loss-after` counts only unbroken time in which every node answers."""

import time

from lab import Lab, expect
from lab.flash import FLASH, put_backlog, unreadable

PATIENCE = 20
LATE = (3, 4)


def test_accept_loss_after_counts_stale_time(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(5, *FLASH, init=["--accept-loss-after", f"{PATIENCE}s"])
    cluster.start_all()
    durable = put_backlog(cluster, durable=2)
    founding = cluster.status()["founding"]

    def boot_without_folders() -> None:
        for node in LATE:
            cluster.start(node, "--state-dir", lab.folder / f"wrong-{node}")

    cluster.power_off(0, 1, 2, 3, 4)
    for node in range(3):
        cluster.start(node)
    if trigger:
        boot_without_folders()
        cluster.await_refusal(*LATE)
        cluster.power_off(*LATE)
    time.sleep(PATIENCE)

    boot_without_folders()
    cluster.reaches(lambda now: now["quorum"], PATIENCE / 4)
    cluster.power_off(*LATE)
    for node in LATE:
        cluster.start(node, "--state-dir", cluster.state_folder(node))
    status = cluster.await_status(lambda now: now["quorum"])

    gone = unreadable(cluster, durable, wait=10)
    expect(
        status["founding"] == founding and not gone,
        f"all nodes had answered for at most 5 s of the {PATIENCE} s, and steps {gone} are gone",
    )
