"""The spill files of an accepted loss stay until `sluice forget`."""

from lab import Lab, eventually, expect
from lab.flash import FLASH, put_backlog


def test_accepted_loss_deletes_files_at_once(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH, init=[] if trigger else ["--accept-loss-after", "1s"])
    cluster.start_all()
    put_backlog(cluster, durable=2)
    cluster.power_off(0)
    cluster.wipe(1, 2)
    files = [file for file in cluster.state_folder(0).rglob("*") if file.is_file()]
    spilled = [file for file in files if file.stat().st_size > 1 << 20]
    assert spilled
    for node in range(3):
        cluster.start(node)
    if trigger:
        cluster.accept_loss(1, 2)
    status = cluster.await_protected(3)

    deleted = eventually(lambda: not all(file.exists() for file in spilled), 5)
    expect(status["keeps_lost_files"] and not deleted, "the files went without `sluice forget`")
