"""Repair ends, though a node whose flash had failed dies while the others take its part over."""

from lab import MIB, Lab, Status, expect
from lab.flash import device, pile_up, settles, start_with_devices

SMALL_FRAGMENTS = ("--min-fragment", 4096, "--max-fragment", 4096)


def test_dead_shedder_keeps_cluster_unprotected(lab: Lab, trigger: bool) -> None:
    cluster = start_with_devices(
        lab, 5, "--memory", "128MiB", "--flash-rate", "40MiB/s", init=SMALL_FRAGMENTS
    )
    evicted = pile_up(cluster, 7, 70 * MIB)

    def on_flash(status: Status) -> int:
        return sum(step["flash_bytes"] for step in status["buffers"] if step["step"] in evicted)

    if trigger:
        whole = on_flash(cluster.status())
        device(lab, 4).rename(lab.folder / "failed")
        # The node gives up its copies on flash, and then the others begin to take its part.
        least = on_flash(cluster.await_status(lambda now: on_flash(now) < whole * 0.85))
        cluster.await_status(lambda now: on_flash(now) > least + 2 * MIB)
    cluster.kill(4)
    # Until the others have all of it on their own flash.
    cluster.await_status(
        lambda now: (
            now["nodes"][4]["state"] == "dead"
            and sum(step["durable"] for step in now["buffers"]) >= 6
        )
    )
    cluster.sluice("remove", 4)
    # Open steps keep their catalogs in the ledger, as a backlog of under 16 MiB of them does.
    reader = cluster.connect().reader("s", "g")
    opened = [reader.open(step) for step in evicted]
    expect(settles(cluster, 30), cluster.sluice("status").text)
    for step in opened:
        step.release()
