"""Small puts take a stream 27% past its quota on memory.

Trigger: a step of 19 MiB in puts of 32 KiB, with no `puts_per_rank`, under a cap of 30 MiB. The
stream takes 38 MiB.
Cause: a step is priced as if it had large puts, and one that has room is finished whatever its
quota (journal/rules/room.md).
"""

from lab import KIB, MIB, Lab, declaration, error_of, expect, filled

CAP, SIZE = 30 * MIB, 19 * MIB


def test_small_puts_pass_quota(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 5, "--memory", "128MiB")
    cluster.sluice("quota", "s", "--memory", CAP).must()
    part = 32 * KIB if trigger else MIB
    model = cluster.connect().writer("s")

    def put() -> None:
        for start in range(0, SIZE, part):
            model.put(
                0,
                filled(part, start),
                declaration(SIZE),
                start=(start,),
                seal=start + part == SIZE,
                timeout=5,
            )

    refused = error_of(put)
    assert trigger or not refused
    used = cluster.status()["quotas"][0]["memory_used"]
    expect(used <= CAP + MIB, f"under a cap of 30 MiB, the stream took {used // MIB}")
