"""When a declared group grows, a rank that restarts gets the unfinished steps again (model.md).

The old job is still working through its backlog when the model declares the grown group.
"""

from lab import Lab, declaration, expect, filled

OLD_RANK = """
    step = client.reader("s", "g", 1).next()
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
    readers = [cluster.connect().reader("s", "g", rank) for rank in range(4)]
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
        step = cluster.connect().reader("s", "g", 1).next()
        expect(step.number == number, f"a restarted rank gets step {step.number} again")
        step.release()
