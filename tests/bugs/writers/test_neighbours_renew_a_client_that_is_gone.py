"""A writer that is gone is reported as lost, though its process computes on among neighbours."""

import pytest

import sluice
from lab import Lab, Network, error_of, expect

RANKS_HOST = 9
NEIGHBOURS = """
    clients = [sluice.connect() for _ in range(10)]
    writers = [each.writer("other", rank) for rank, each in enumerate(clients)]
    print("open"); input()
"""
MODEL = """
    writer = client.writer("s")
    writer.put(0, filled(8), declaration(8, fill_timeout=2))
    print("put"); input()
    error_of(lambda: client.status(timeout=1))
    {ending}
    print("ended")
    while True: pass
"""
ENDINGS = {
    "exec": 'os.execv("/bin/sh", ["sh", "-c", "echo ended; while :; do :; done"])',
    "close": "del writer; client.close()",  # Its goodbye is lost in a short cut.
}


@pytest.mark.parametrize("how", ENDINGS)
def test_neighbours_renew_a_client_that_is_gone(lab: Lab, trigger: bool, how: str) -> None:
    network = Network()
    cluster = lab.nodes(3, network=network)
    cluster.start_all()
    if trigger:
        lab.rank(NEIGHBOURS, *network.on(RANKS_HOST))
    model = lab.rank(MODEL.format(ending=ENDINGS[how]), *network.on(RANKS_HOST))
    reader = cluster.connect().reader("s", "g", timeout=12)
    reader.next().release()

    if how == "close":
        network.split([RANKS_HOST], range(3), "meta l4proto tcp reject with tcp reset")
    model.stdin.write(b"\n")
    assert b"ended\n" in iter(model.stdout.readline, b"")
    network.heal()

    error = error_of(reader.next)
    expect(isinstance(error, sluice.errors.ProducerLostError), error)
