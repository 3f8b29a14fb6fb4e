"""Undeclared puts of a few KiB take a stream past its quota on memory.

Cause: such puts are mirrored, and a step that has room is finished whatever its quota.
"""

from lab import KIB, MIB, Lab, declaration, expect, filled, open_bug

CAP, SIZE = 6 * MIB, 3584 * KIB


@open_bug("tiny_puts_pass_quota")
def test_tiny_puts_pass_quota(lab: Lab, trigger: bool) -> None:
    cluster, part = lab.up("--nodes", 5), (4 if trigger else 512) * KIB
    cluster.sluice("quota", "s", "--memory", CAP).must()
    model = cluster.connect().writer("s")
    for start in range(0, SIZE, part):
        model.put(0, filled(part), declaration(SIZE), start=(start,), seal=start + part == SIZE)
    used = cluster.status()["quotas"][0]["memory_used"]
    expect(used <= CAP, f"under a cap of 6 MiB, the stream took {used / MIB:.1f}")
