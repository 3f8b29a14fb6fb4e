"""No released step returns after most folders were replaced where nothing can be noted.

The second spare disk is slow, so its node votes for a while before it joins.
"""

import pytest

from lab import Lab, expect, run, shell
from lab.commands import ROOT
from lab.flash import FLASH, content, put_backlog
from lab.nodes import THREE


def test_slow_stand_in_needs_no_note(lab: Lab, trigger: bool) -> None:
    cluster, stalls = lab.nodes(3, *FLASH), lab.folder / "stalls.so"
    run("cc", "-shared", "-fPIC", ROOT / "tests/bugs/lab/stalls.c", "-o", stalls).must()

    def start(node: int, folder: str) -> None:
        flags = ["--discard"] if folder == "spare" else []
        cluster.start(node, "--state-dir", lab.folder / f"{folder}-{node}", flags=flags)

    for node in THREE:
        start(node, "first")
    cluster.await_protected(3)
    step = put_backlog(cluster)[0]
    shell(f"mount --bind -o ro {cluster.folder} {cluster.folder}")

    cluster.kill(1, 2)
    start(1, "spare")
    with pytest.MonkeyPatch.context() as slow:
        slow.setenv("LD_PRELOAD", str(stalls))
        slow.setenv("STALL_SYNC_MS", "600" if trigger else "0")
        start(2, "spare")
    pids = [cluster.processes[node].pid for node in THREE]
    cluster.await_status(lambda now: [node["pid"] for node in now["nodes"]] == pids)
    released = cluster.sluice("release", "s", step, "--consumer", 0, "--wait", 10).code == 0

    cluster.power_off(*THREE)
    for node, folder in enumerate(("spare", "first", "first")):
        start(node, folder)
    cluster.await_status(lambda now: now["quorum"] or "Mount them" in now["awaiting"])
    expect(not (released and cluster.gives(step, content(step), wait=8)), f"step {step} is back")
