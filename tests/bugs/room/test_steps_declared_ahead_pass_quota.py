"""Steps that were admitted before any put showed how small those are take a stream past its quota.

Cause: they kept their room, at the price of large puts.
"""

import pytest

import sluice
from lab import Lab, declaration, expect, filled

PUTS, STEPS = 300, 3


def write(model: sluice.Writer, step: int, way: str, part: int) -> None:
    values, declared = filled(PUTS * part, step)["a"], declaration(PUTS * part)
    pieces = [
        [sluice.Piece("a", values[at : at + part], (at,))] for at in range(0, PUTS * part, part)
    ]
    if way == "add":
        with model.begin(step, declared) as draft:
            for piece in pieces:
                draft.add(piece)
    elif way == "start_put":
        for put in [
            model.start_put(step, each, declared, seal=each is pieces[-1]) for each in pieces
        ]:
            put.wait()
    else:
        for piece in pieces:
            model.put(step, piece, declared, seal=piece is pieces[-1])


@pytest.mark.parametrize("way", ["put", "start_put", "add"])
def test_steps_declared_ahead_pass_quota(lab: Lab, trigger: bool, way: str) -> None:
    cluster, part = lab.up("--nodes", 5), 160
    cap = PUTS * 2 * 256 * 14 // 10  # Each put's two copies take 256 bytes each.
    cluster.sluice("quota", "s", "--memory", cap).must()
    client = cluster.connect()
    model, reader = client.writer("s"), client.reader("s", "g")
    for step in range(STEPS if trigger else 0):
        client.declare("s", step, declaration(PUTS * part))
    for step in range(STEPS):
        write(model, step, way, part)
        used = client.status().quotas[0].memory_used
        expect(used <= cap, f"under a cap of {cap}, the stream took {used}")
        opened = reader.open(step)
        assert (opened["a"][:] == filled(PUTS * part, step)["a"]).all()
        opened.release()
