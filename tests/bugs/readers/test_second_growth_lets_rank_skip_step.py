"""When a declared group grows, a rank that restarts gets the unfinished steps again (model.md).

The group has grown once before, and that job has long caught up.
"""

from lab import Lab, declaration, expect, filled


def test_second_growth_lets_rank_skip_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    model = cluster.connect().writer("s")

    def put(number: int, ranks: int) -> None:
        model.put(number, filled(4), declaration(4, consumers={"g": ranks}))

    put(0, 1 if trigger else 2)
    put(1, 2)
    old = [cluster.connect().reader("s", "g", rank, ranks=2) for rank in range(2)]
    for reader in old * 2:
        reader.next().release()
    assert cluster.steps() == []

    put(2, 2)
    last = old[1].next()
    put(3, 4)
    last.release()
    for reader in old:
        reader.close()

    # The next job has four ranks, of which rank 1 is the last to start.
    for rank in (0, 2, 3, 1):
        step = cluster.connect().reader("s", "g", rank, ranks=4).next()
        expect(step.number == 2, f"rank {rank} never gets step 2, and {cluster.steps()} are left")
        step.release()
