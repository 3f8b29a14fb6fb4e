"""A step that its quota has admitted is finished, although it comes in small puts."""

from lab import KIB, MIB, Lab, declaration, filled

PART, PUTS = 32 * KIB, 256


def test_quota_ends_admitted_step(lab: Lab) -> None:
    cluster = lab.nodes(6)
    cluster.start_all()
    cluster.sluice("quota", "s", "--memory", 11 * MIB).must()

    client, declared = cluster.connect(), declaration(PART * PUTS)
    writer = client.writer("s")
    for put in range(PUTS):
        writer.put(0, filled(PART), declared, start=(put * PART,), seal=put == PUTS - 1)
    assert client.reader("s", "g").next()["a"][:].tobytes() == filled(PART)["a"].tobytes() * PUTS
