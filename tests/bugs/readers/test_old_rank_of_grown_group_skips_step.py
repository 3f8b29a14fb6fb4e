"""When a declared group grows, a rank that restarts gets the unfinished steps again (model.md).

The old job is still working through its backlog when the model declares the grown group.
"""

import pytest

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import ConflictError

OLD_RANK = """
    step = client.reader("s", "g", 1, ranks=2).next()
    step.read()
    print()
    input()
    step.release()
"""


def test_old_rank_of_grown_group_skips_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    model = cluster.connect().writer("s")
    model.put(0, filled(4), declaration(4, consumers={"g": 2}))
    old = lab.rank(OLD_RANK)
    if not trigger:
        old.communicate(b"\n")
    model.put(1, filled(4), declaration(4, consumers={"g": 4}))
    model.close()
    if trigger:
        old.communicate(b"\n")
    assert old.returncode == 0

    # The next job has four ranks, so rank 1 now reads a part that was rank 0's.
    readers = [cluster.connect().reader("s", "g", rank, ranks=4) for rank in range(4)]
    read: list[list[int]] = [[] for _ in readers]
    for own, reader in zip(read, readers, strict=True):
        for step in reader:
            own.append(step.number)
            step.release()
    expect(read == [[0, 1]] * 4, f"the ranks got {read}, and the cluster has {cluster.steps()}")


def test_a_new_rank_of_a_grown_group_keeps_its_releases(lab: Lab) -> None:
    cluster = lab.up()
    with cluster.connect().writer("s") as model:
        for number, ranks in enumerate([2, 2, 4]):
            model.put(number, filled(4), declaration(4, consumers={"g": ranks}))
    for number in range(3):
        step = cluster.connect().reader("s", "g", 1, ranks=4).next()
        expect(step.number == number, f"a restarted rank gets step {step.number} again")
        step.release()


def replace_job(lab: Lab, *, old_steps: int) -> None:
    """The new job's other ranks finish step 0 before rank 1 has made its first call."""
    cluster = lab.up()
    old = cluster.connect().reader("s", "g", 1, ranks=2)
    with cluster.connect().writer("s") as model:
        for number in range(2):
            model.put(number, filled(4), declaration(4, consumers={"g": 2}))
        first = old.next()
        model.put(2, filled(4), declaration(4, consumers={"g": 4}))
    for number in range(min(old_steps, 2)):
        (old.next() if number else first).release()
    if old_steps > 2:
        for call in (old.next, lambda: old.release(2)):
            expect(isinstance(error_of(call), ConflictError), "the old job has the new one's step")
    old.close()
    for rank in (0, 2, 3, 1):
        step = cluster.connect().reader("s", "g", rank, ranks=4).next()
        expect(step.number == 0, f"the new rank {rank} never gets its part of step 0")
        step.release()


def test_slow_successor_of_old_rank_skips_step(lab: Lab, trigger: bool) -> None:
    replace_job(lab, old_steps=2 if trigger else 0)


def test_old_job_reads_step_of_grown_group(lab: Lab, trigger: bool) -> None:
    replace_job(lab, old_steps=3 if trigger else 2)


@pytest.mark.parametrize("order", [(0, 1, 2), (2, 0, 1), (0, 2, 1)])
def test_ranks_that_run_on_free_a_grown_groups_backlog(lab: Lab, order: tuple[int, ...]) -> None:
    cluster = lab.up()
    readers = [cluster.connect().reader("s", "g", rank) for rank in range(3)]
    with cluster.connect().writer("s") as model:
        for number in range(4):
            model.put(number, filled(4), declaration(4, consumers={"g": 2}))
        for reader in readers[:2]:
            reader.next().release()
        model.put(4, filled(4), declaration(4, consumers={"g": 3}))
    for reader in readers:
        expect("`ranks`" in str(error_of(reader.next)), "a reader goes on without saying its size")
    readers = [cluster.connect().reader("s", "g", rank, ranks=3) for rank in range(3)]
    for number in range(1, 5):
        for rank in order:
            step = readers[rank].next()
            assert step.number == number
            step.release()
        expect(min(cluster.steps(), default=5) >= number, cluster.steps())
    expect(not cluster.steps(), cluster.steps())
