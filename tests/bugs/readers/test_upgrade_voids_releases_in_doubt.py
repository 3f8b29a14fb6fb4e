"""Release 0.5.0 let an old rank's release count in a grown group, until that rank restarted."""

from lab import Cluster, Lab, declaration, error_of, expect, filled, program_of
from sluice.errors import ConflictError


def grow(cluster: Cluster) -> None:
    client = cluster.connect()
    model, old = client.writer("s"), client.reader("s", "g", 1)
    for number, ranks in enumerate((2, 4)):
        model.put(number, filled(4), declaration(4, consumers={"g": ranks}))
        old.next().release()
    model.close()


def test_upgrade_voids_releases_in_doubt(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3, program=program_of("0.5.0"))
    cluster.call(grow)
    cluster.upgrade()
    client = cluster.connect()
    refusal = error_of(client.reader("s", "g", 1).next)
    expect(isinstance(refusal, ConflictError), f"a reader of no size gets {refusal!r}")
    first = client.reader("s", "g", 1, ranks=4).next().number
    expect(first == 0, f"the new rank 1 begins with step {first}")
