"""A job's scripts, whose steps are plain bytes in the stream "s"."""

from lab.cluster import Cluster
from lab.local_cluster import LocalCluster
from lab.steps import noise


def data(step: int) -> bytes:
    return noise(1000, step)


def put_steps(cluster: Cluster, steps: range) -> None:
    for step in steps:
        cluster.put(step, data(step))


def reboot(cluster: LocalCluster) -> None:
    """All hosts lose their memory, once all that the ledger knows is on disk."""
    cluster.sluice("subscribe", "other", "any").must()  # It returns only then.
    cluster.reboot()
    cluster.await_protected()


def read_all(cluster: Cluster, group: str = "consumers", wait: float = 3) -> tuple[list[int], int]:
    """As a script does. Returns the steps that it got, and the exit code that ended its loop."""
    who, steps = ("--group", group, "--consumer", 0), []
    while True:
        answer = cluster.sluice("next", "s", *who, "--wait", wait)
        if answer.code in (5, 6):
            cluster.sluice("confirm", "s", *who).must()
        elif answer.code == 0:
            steps.append(int(answer.text))
            cluster.sluice("release", "s", steps[-1], *who).must()
        else:
            return steps, answer.code
