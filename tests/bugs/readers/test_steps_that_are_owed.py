"""Steps reach all who are owed them, once, when groups change and jobs follow each other."""

from lab import Cluster, Lab, declaration, expect, filled


def put(cluster: Cluster, steps: range, **consumers: int) -> None:
    with cluster.connect().writer("s") as writer:
        for step in steps:
            writer.put(step, filled(8), declaration(8, consumers=consumers))


def read(cluster: Cluster, group: str, rank: int = 0) -> list[int]:
    numbers = []
    for step in cluster.connect().reader("s", group, rank):
        numbers.append(step.number)
        step.release()
    return numbers


def test_a_running_rank_gets_no_step_twice_when_its_group_grows(lab: Lab) -> None:
    cluster = lab.up()
    put(cluster, range(2), g=2)
    running = cluster.connect().reader("s", "g", 0)
    for _ in range(2):
        running.next().release()
    put(cluster, range(2, 3), g=3)
    step = running.next()
    expect(step.number == 2, f"it got step {step.number} again")
    step.release()
    expect([read(cluster, "g", rank) for rank in (1, 2)] == [[0, 1, 2]] * 2, "others lack steps")
    expect(cluster.steps() == [], cluster.steps())


def test_an_export_carries_the_ranks_that_a_group_has_gained(lab: Lab) -> None:
    first = lab.up(name="job-1")
    put(first, range(1), g=1)
    put(first, range(1, 2), g=3)
    assert read(first, "g", 0) == read(first, "g", 2) == [0, 1]
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="job-2")
    second.sluice("import", "--from", "saved").must()
    got = [read(second, "g", rank) for rank in range(3)]
    expect(got == [[], [0, 1], []], got)


def test_imported_steps_still_wait_beside_an_early_monitor(lab: Lab) -> None:
    first = lab.up(name="job-1")
    put(first, range(4))
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="job-2")
    second.sluice("subscribe", "s", "monitor", "--max-lag", 1).must()
    second.sluice("import", "--from", "saved").must()
    second.sluice("subscribe", "s", "analysis").must()
    got = read(second, "analysis")
    expect(got == [0, 1, 2, 3], got)
