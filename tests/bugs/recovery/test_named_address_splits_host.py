"""One machine counts as two hosts if `sluice init` listed it by name. `status` says protected, and
that machine's reboot loses acknowledged steps.

Trigger: `init alpha:7000 ...` as in the manual, and a node is added on alpha in another container,
or after a renaming. Same kernel, same address. The control lists the same addresses as numbers.
"""

import shutil
import subprocess

from lab import SLUICE, THREE, Cluster, Lab, expect, run, shell
from lab.flash import content, unreadable
from lab.site import start_on_host

NAMES = ("alpha", "beta", "gamma")
NUMBERS = ("127.1.0.1", "127.1.0.2", "127.1.0.3")


def test_named_address_splits_host(lab: Lab, trigger: bool) -> None:
    hosts, log = lab.folder / "hosts", lab.folder / "nodes.log"
    hosts.write_text(
        "127.0.0.1 localhost\n"
        + "".join(f"{n} {h} {h}.example\n" for n, h in zip(NUMBERS, NAMES, strict=False))
    )
    shell(f"mount --bind {hosts} /etc/hosts")  # In the lab's own namespace.
    cluster = lab.use(Cluster(lab.folder / "cluster"))
    run(
        SLUICE,
        "init",
        "--dir",
        cluster.folder,
        *(f"{a}:7000" for a in (NAMES if trigger else NUMBERS)),
    ).must()

    def start(node: int, machine: int, name: str) -> "subprocess.Popen[bytes]":
        place = ["--state-dir", lab.folder / f"state-{node}", "--interface", NUMBERS[machine]]
        room = ["--memory", "96MiB"]  # The steps fit in narrow stripes too.
        return start_on_host(lab, name, log, "--cluster", cluster.file, "--id", node, *place, *room)

    nodes = [start(node, node, NAMES[node]) for node in THREE]
    cluster.await_protected(3)
    nodes.append(start(3, 0, "alpha.example"))
    cluster.await_protected(4)
    for step in range(6):
        cluster.put(step, content(step))
    status = cluster.await_protected(4)
    print(cluster.sluice("status").text)

    for node in (0, 3):
        nodes[node].kill()
        nodes[node].wait()
        shutil.rmtree(status["nodes"][node]["data_dirs"][0])
    start(0, 0, "alpha")
    start(3, 0, "alpha.example")
    cluster.await_status(lambda now: now["quorum"])
    gone = unreadable(cluster, range(6), wait=15)
    expect(not gone, f"the cluster was protected, and one host's reboot has cost steps {gone}")
