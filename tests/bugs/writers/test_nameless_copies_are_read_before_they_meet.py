"""Copies that nothing names make the calls of one model, so neither may put a part of a step."""

import pytest

from lab import Lab, error_of, expect

RANK = """
    with client.writer("s", {rank}) as writer:
        print(error_of(lambda: writer.put(0, {{"bytes": np.uint8([{copy}])}}, start=({rank},))))
"""


@pytest.mark.parametrize("way", ["by hand", "unseen mpiexec", "script", "array"])
def test_nameless_copies_are_read_before_they_meet(lab: Lab, trigger: bool, way: str) -> None:
    cluster = lab.up("--nodes", 3)
    cluster.sluice("declare", "s", 0, "--bytes", 2, "--participants", 2, "--consumers", 1).must()
    launch = ["PBS_JOBID=7", "PMI_SIZE=2"] if way == "unseen mpiexec" else []
    for rank in range(2):
        copy = rank if trigger else 0
        if way in ("script", "array"):
            env = {"PBS_ARRAY_INDEX": str(copy)} if way == "array" else {}
            place = "--participant", rank, "--offset", rank
            cluster.sluice("put", "s", 0, *place, "-", stdin=bytes([copy]), env=env)
        else:
            lab.rank(RANK.format(rank=rank, copy=copy), "env", *launch)
    reader, got = cluster.connect().reader("s", "consumers", timeout=1), list[int]()
    error_of(lambda: got.extend(reader.next()["bytes"][:]))
    expect(len(set(got)) < 2, f"the step has the values of copies {got}")
