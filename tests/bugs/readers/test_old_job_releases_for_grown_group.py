"""A rank of the old job that waits in Next does not release the backlog for the new job's."""

from lab import Lab, declaration, expect, filled

OLD_RANK_1 = """
    for step in client.reader("s", "g", 1):
        step["a"][4:8]
        step.release()
        if step.number >= 2:
            print()
"""


def test_old_job_releases_for_grown_group(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    model = client.writer("s")
    for number in range(3):
        model.put(number, filled(8), declaration(8, consumers={"g": 2}))
    old = lab.rank(OLD_RANK_1)
    read = {number: set(range(4, 8)) for number in range(3)} | {3: set[int]()}
    if not trigger:
        old.kill()
        old.wait()
    model.put(3, filled(8), declaration(8, consumers={"g": 4}))
    model.close()
    assert old.stdout
    old.stdout.readline()
    old.kill()
    for rank in range(4):
        for step in client.reader("s", "g", rank, ranks=4):
            read[step.number] |= {2 * rank, 2 * rank + 1}
            step.release()
    unread = {
        number: sorted(set(range(8)) - cells)
        for number, cells in read.items()
        if len(cells) < 8 and number < 3
    }
    expect(
        not unread,
        f"cells that nobody read, by step: {unread}",
    )
