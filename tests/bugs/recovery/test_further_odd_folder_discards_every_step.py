"""One folder of another history costs every durable step, if that history has got further.

Promise: "If one node's folder has another history than the rest, a salvage waits and names that
folder as missing. Empty that node's `ledger` folder to go on without it, or accept the loss. Either
keeps the durable steps" (docs/recovery.md; CHANGELOG.md, 0.5.0).

Trigger: four of five nodes are restored from a backup and go on. The fifth returns at the next
reboot, with a folder that has been through more reboots than theirs. The cluster then calls the
four sound folders missing. Consent, also in advance, discards every step, and emptying the fifth's
ledger does not end the wait. In the control the fifth returns empty.
"""

import shutil

import pytest

from lab import Lab, expect, shell
from lab.flash import FLASH, put_backlog, unreadable


@pytest.mark.parametrize(("cure", "odd"), [("accept", 4), ("empty", 4), ("accept", 0)])
def test_further_odd_folder_discards_every_step(
    lab: Lab, trigger: bool, cure: str, odd: int
) -> None:
    others = [node for node in range(5) if node != odd]
    cluster = lab.nodes(5, *FLASH)
    cluster.start_all()
    cluster.stop()
    cluster.power_off(*others, odd)
    for node in others:
        shell(f"cp -a {cluster.state_folder(node)} backup-{node}")
    for _ in range(2):
        cluster.start_all()
        cluster.sluice("rewind", "other", 0).must()
        cluster.await_status(lambda now: all(node["voter"] for node in now["nodes"]))
        cluster.sluice("rewind", "other", 0).must()
        cluster.power_off(*others, odd)

    cluster.wipe(*others, *([] if trigger else [odd]))
    shell(f"rm {cluster.folder}/cluster.founded*")
    for node in others:
        shell(f"cp -a backup-{node} {cluster.state_folder(node)}")
        cluster.start(node)
    cluster.await_status(lambda now: now["missing_nodes"] == [odd])
    cluster.sluice("recover", "--accept-loss").must()
    cluster.await_protected(4)
    durable = put_backlog(cluster)

    cluster.power_off(*others)
    for node in (*others, odd):
        cluster.start(node)
    waiting = cluster.await_status(lambda now: now["quorum"] or "Mount them" in now["awaiting"])
    if cure == "accept":
        cluster.sluice("recover", "--accept-loss").must()
    else:
        cluster.power_off(odd)
        shutil.rmtree(cluster.state_folder(odd) / "ledger")
        cluster.start(odd)

    serves = cluster.reaches(lambda now: now["quorum"], 30)
    expect(
        serves and not unreadable(cluster, durable[:1], wait=20),
        f"four of five folders are sound, but it missed {waiting['missing_nodes']}, and "
        + ("has discarded the durable steps" if serves else "still waits"),
    )
