"""Once `sluice recover --accept-loss --gone` has succeeded, a power cut does not undo it."""

import pytest

from lab import ROOT, Lab, Status, expect, run

SURVIVORS, GONE = (0, 1, 2), (3, 4)


def has_only_survivors(status: Status) -> bool:
    return bool(status["quorum"]) and tuple(node["id"] for node in status["nodes"]) == SURVIVORS


def test_reboot_undoes_removal(lab: Lab, trigger: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    run("cc", "-shared", "-fPIC", ROOT / "tests/bugs/lab/stalls.c", "-o", "stalls.so").must()
    cluster = lab.nodes(5)
    disks = [lab.disk(f"disk{node}", "128m") for node in SURVIVORS]
    with monkeypatch.context() as slow:
        slow.setenv("LD_PRELOAD", str(lab.folder / "stalls.so"))
        slow.setenv("STALL_SYNC_MS", "400")
        for node in SURVIVORS:
            cluster.start(node, "--state-dir", disks[node].folder / "state")
    cluster.start_all()
    cluster.sluice("subscribe", "s", "g").must()
    cluster.wipe(*GONE)
    cluster.sluice("recover", "--accept-loss", "--gone", "3,4").must()
    if not trigger:
        cluster.await_status(has_only_survivors)
        cluster.sluice("subscribe", "t", "g").must()  # It returns only once the disks have all.

    cluster.pause(*SURVIVORS)
    for disk in disks:
        disk.cut_power()
    cluster.power_off(*SURVIVORS)
    for node in SURVIVORS:
        disks[node].mount_again()
        cluster.start(node)
    expect(cluster.reaches(has_only_survivors, 30), cluster.sluice("status").text)
