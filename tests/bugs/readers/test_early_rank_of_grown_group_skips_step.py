"""When a declared group grows, a rank that restarts gets the unfinished steps again (model.md).

A rank of the new job calls before the model has declared that job's first step.
"""

import sluice
from lab import Lab, declaration, error_of, expect, filled


def test_early_rank_of_grown_group_skips_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    model = cluster.connect().writer("s")
    model.put(0, filled(4), declaration(4, consumers={"g": 2}))
    model.detach()
    assert lab.rank('client.reader("s", "g", 1).next().release(); print()').wait() == 0

    # The next job has four ranks, so rank 1 now reads a part that was rank 0's.
    readers = [cluster.connect().reader("s", "g", rank, ranks=4) for rank in range(4)]
    if trigger:
        readers[1].timeout = 1
        while "job of 4" not in str(early := error_of(readers[1].next)):
            expect(isinstance(early, sluice.errors.RetryableError), "it passes step 0")
        expect(isinstance(early, sluice.errors.NotYetError), early)
        readers[1].timeout = readers[0].timeout
    with cluster.connect().writer("s") as model:
        model.put(1, filled(4), declaration(4, consumers={"g": 4}))

    read: list[list[int]] = [[] for _ in readers]
    for own, reader in zip(read, readers, strict=True):
        for step in reader:
            own.append(step.number)
            step.release()
    expect(read == [[0, 1]] * 4, f"the ranks got {read}, and the cluster has {cluster.steps()}")
