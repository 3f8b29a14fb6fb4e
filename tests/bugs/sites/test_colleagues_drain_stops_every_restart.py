"""A colleague's `drain` or `remove`, even one that is refused, makes cluster.json theirs, and then
no node can restart.

Trigger: a project's group shares a cluster, through a group-writable folder and a group-readable
key (docs/cluster.md, Security). A second member runs `sluice drain 9`, and is told "there is no
node 9". From then on every start of a node fails with "cluster.json belongs to another user: choose
a folder of your own", which shows only at the next crash or reboot.
"""

import shutil

from lab import SLUICE, Lab, LocalCluster, Outcome, expect, run, shell

OWNER, COLLEAGUE, GROUP = 1001, 1002, 2000


def test_colleagues_drain_stops_every_restart(lab: Lab, trigger: bool) -> None:
    lab.folder.chmod(0o755)
    program = shutil.copy(SLUICE, lab.folder / "sluice")
    cluster = lab.use(LocalCluster(lab.folder / "cluster"))

    def sluice(user: int, *words: object) -> Outcome:
        return run("setpriv", "--reuid", user, "--regid", GROUP, "--clear-groups", program, *words)

    shell(f"mkdir cluster; chown {OWNER}:{GROUP} cluster; chmod 2770 cluster")
    sluice(OWNER, "up", "--dir", "cluster", "--memory", "64MiB").must()
    shell("chmod 640 cluster/cluster.json cluster/cluster.key")
    sluice(COLLEAGUE, "status").must()
    if trigger:
        assert sluice(COLLEAGUE, "drain", 9).code == 1

    cluster.kill(0)
    again = sluice(OWNER, "up", "--dir", "cluster", "--wait", 60)
    expect(again.code == 0, f"the crashed node does not restart: {again.err}")
