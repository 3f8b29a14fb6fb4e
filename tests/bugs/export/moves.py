"""What the tests of export and import share. The folder is always "saved"."""

from lab import PATIENCE, Cluster, Lab, LocalCluster, Outcome

INCOMPLETE, END, REWOUND, DATA_LOST, TRY_AGAIN = 3, 4, 5, 6, 75


def save(cluster: Cluster, *options: object) -> Outcome:
    return cluster.sluice("export", "--to", "saved", *options)


def load(cluster: Cluster, *options: object) -> Outcome:
    return cluster.sluice("import", "--from", "saved", *options)


def moved(lab: Lab, cluster: Cluster, *options: object) -> LocalCluster:
    """A new cluster, into which this one's steps have been imported."""
    save(cluster).must()
    second = lab.up(*options, name="second")
    load(second).must()
    return second


def read_on(cluster: Cluster, stream: str = "s") -> list[int | str]:
    """What consumer 0's script gets until it can go no further: steps, and other exit codes."""
    seen: list[int | str] = []
    while True:
        found = cluster.sluice("next", stream, "--consumer", 0, "--wait", PATIENCE)
        if found.code == 0:
            seen.append(int(found.out))
            cluster.get(int(found.out), stream).must()
            cluster.release(int(found.out), stream).must()
            continue
        seen.append(f"exit {found.code}")
        if found.code not in (REWOUND, DATA_LOST):
            return seen
        cluster.sluice("confirm", stream, "--consumer", 0).must()


def await_disks(cluster: Cluster) -> None:
    """Until a reboot would keep all that the ledger has now, which a rewind waits for."""
    cluster.sluice("rewind", "unused", 0).must()
