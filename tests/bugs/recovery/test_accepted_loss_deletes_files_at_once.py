"""`recover --accept-loss` deletes the spill files at once, though they are to stay until `forget`.

Trigger: the command, with more folders missing than the parity covers. The control accepts the same
loss by `--accept-loss-after`. An operator who trusts docs/recovery.md copies the files too late.
Cause: `Salvage` in src/node/replication/replica.cpp keeps the files only if no operator has spoken.
"""

from lab import Lab, eventually, expect, open_bug
from lab.flash import FLASH, put_backlog


@open_bug("accepted_loss_deletes_files_at_once")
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
