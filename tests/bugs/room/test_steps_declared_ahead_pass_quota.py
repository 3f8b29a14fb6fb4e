"""Steps that were admitted before any put showed how small those are take a stream past its quota.

Cause: they keep their room, at the price of large puts.
"""

from lab import Lab, declaration, expect, filled, open_bug

PUTS, PART, STEPS = 300, 160, 3


@open_bug("steps_declared_ahead_pass_quota")
def test_steps_declared_ahead_pass_quota(lab: Lab, trigger: bool) -> None:
    cluster, declared = lab.up("--nodes", 5), declaration(PUTS * PART)
    cap = PUTS * 2 * 256 * 14 // 10  # Each put's two copies take 256 bytes each.
    cluster.sluice("quota", "s", "--memory", cap).must()
    client = cluster.connect()
    model, reader = client.writer("s"), client.reader("s", "g")
    for step in range(STEPS if trigger else 0):
        client.declare("s", step, declared)
    for step in range(STEPS):
        values = filled(PUTS * PART, step)["a"]
        for at in range(0, PUTS * PART, PART):
            piece = {"a": values[at : at + PART]}
            model.put(step, piece, declared, start=(at,), seal=at + PART == PUTS * PART)
        used = client.status().quotas[0].memory_used
        expect(used <= cap, f"under a cap of {cap}, the stream took {used}")
        opened = reader.open(step)
        assert (opened["a"][:] == values).all()
        opened.release()
