"""A second copy does not finish the first one's step through a rank that nobody disputes."""

import numpy as np

from lab import Lab, declaration, error_of, expect

HALVES = declaration(2, participants=2)


def test_copies_mix_through_undisputed_rank(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    lab.rank(f"""
        first = [client.writer("s", rank) for rank in range({1 if trigger else 2})]
        first[0].put(0, filled(1, 1), declaration(2, participants=2))
        print()
        input()
    """)

    client = cluster.connect()
    second = [client.writer("s", rank) for rank in range(2)]
    error_of(lambda: second[1].put(0, {"a": np.full(1, 2, "uint8")}, HALVES, start=(1,), timeout=4))

    got: list[int] = []
    error_of(lambda: got.extend(cluster.connect().reader("s", "g", timeout=1).open(0)["a"][:]))
    expect(len(set(got)) < 2, f"the step has the values of copies {got}")
