"""Steps reach all who are owed them, once, when groups change and jobs follow each other."""

from lab import Cluster, Lab, declaration, expect, filled


def put(cluster: Cluster, steps: range, **consumers: int) -> None:
    with cluster.connect().writer("s") as writer:
        for step in steps:
            writer.put(step, filled(8), declaration(8, consumers=consumers))


def read(cluster: Cluster, group: str, rank: int = 0, ranks: int | None = None) -> list[int]:
    numbers = []
    for step in cluster.connect().reader("s", group, rank, ranks=ranks):
        numbers.append(step.number)
        step.release()
    return numbers


def test_a_job_that_has_shrunk_reads_the_backlog_in_its_own_size(lab: Lab) -> None:
    first = lab.up(name="job-1")
    put(first, range(2), g=3)
    assert read(first, "g", 0) == [0, 1]
    put(first, range(2, 3), g=2)
    expect(read(first, "g", 0, 2) == [0, 1, 2], "its new part of the backlog is not read")
    first.sluice("export", "--to", "saved").must()

    cluster = lab.up(name="job-2")
    cluster.sluice("import", "--from", "saved").must()
    got = [read(cluster, "g", rank, 2) for rank in range(2)]
    expect(got == [[], [0, 1, 2]], got)
    expect(cluster.steps() == [], cluster.steps())


def test_an_export_carries_the_ranks_that_a_group_has_gained(lab: Lab) -> None:
    first = lab.up(name="job-1")
    put(first, range(1), g=1)
    put(first, range(1, 2), g=3)
    assert read(first, "g", 0, 3) == read(first, "g", 2, 3) == [0, 1]
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="job-2")
    second.sluice("import", "--from", "saved").must()
    got = [read(second, "g", rank, 3) for rank in range(3)]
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
