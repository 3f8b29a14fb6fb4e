"""If nodes cannot write beside the cluster file, a released step is served again once two state
folders were replaced and the old ones return at a reboot.

Trigger: the cluster file is in a read-only folder, such as /etc. Two nodes are restarted with spare
state folders, and a step is released. After a reboot they have their first folders again, and the
third host has lost its disk. The control differs only in that the notes can be written.
"""

from lab import THREE, Lab, expect, shell
from lab.flash import FLASH, content, put_backlog


def test_read_only_notes_revive_released_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH)

    def start(node: int, folder: str) -> None:
        flags = ["--discard"] if folder == "spare" else []
        cluster.start(node, "--state-dir", lab.folder / f"{folder}-{node}", flags=flags)

    for node in THREE:
        start(node, "first")
    cluster.await_protected(3)
    if trigger:
        shell(f"mount --bind -o ro {cluster.folder} {cluster.folder}")
    step = put_backlog(cluster)[0]

    cluster.kill(1, 2)
    for node in (1, 2):
        start(node, "spare")
    pids = [cluster.processes[node].pid for node in THREE]
    cluster.await_status(lambda now: [node["pid"] for node in now["nodes"]] == pids)
    released = cluster.sluice("release", "s", step, "--consumer", 0, "--wait", 10).code == 0

    cluster.power_off(*THREE)
    for node, folder in enumerate(("spare", "first", "first")):
        start(node, folder)
    cluster.await_status(lambda now: now["quorum"] or "Mount them" in now["awaiting"])
    expect(not (released and cluster.gives(step, content(step), wait=8)), f"step {step} is back")
