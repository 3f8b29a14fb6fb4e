"""Two named jobs do not mix a step, although their ranks detach after each put."""

import numpy as np

from lab import Lab, error_of, expect

RANK = """
    rank, value = {rank}, {value}
    halves = declaration(2, participants=2)
    print(flush=True)
    for step in sys.stdin:
        writer = client.writer("s", rank)
        data = {{"a": np.full(1, value, "uint8")}}
        try:
            writer.put(int(step), data, halves, start=(rank,), timeout=3)
        except sluice.SluiceError as error:
            print(repr(error), file=sys.stderr)
        if {detaches}:
            writer.detach()
        print(flush=True)
"""


def test_detached_writers_let_named_copies_mix(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    ranks = {
        (job, rank): lab.rank(
            RANK.format(rank=rank, value=job, detaches=trigger),
            *("env", f"SLUICE_RUN={job}"),
        )
        for job in (1, 2)
        for rank in (0, 1)
    }

    def put(job: int, rank: int, step: int) -> None:
        process = ranks[job, rank]
        assert process.stdin
        assert process.stdout
        process.stdin.write(b"%d\n" % step)
        process.stdin.flush()
        assert process.stdout.readline()

    for job, rank, step in [(1, 0, 0), (1, 1, 0), (1, 0, 1), (2, 0, 1), (2, 1, 1)]:
        put(job, rank, step)
    reader, got = client.reader("s", "g", timeout=1), []
    assert list(reader.open(0)["a"][:]) == [1, 1]
    error_of(lambda: got.extend(reader.open(1)["a"][:]))
    expect(len(np.unique(got)) < 2, f"step 1 has the values of jobs {got}")
