"""A loss of long ago does not make an archive ignore a rewind after an import."""

from lab import Cluster, Lab, expect
from lab.archives import steps_in


def archive(cluster: Cluster, attempt: str, *options: object) -> list[int]:
    cluster.sluice("close", "s", "--attempt", attempt).must()
    cluster.sluice("archive", "s", "--to", "out", "--group", "consumers", *options).must()
    return steps_in()


def test_old_reboot_makes_archive_ignore_rewind(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="first")
    first.put(0, b"try")
    if trigger:
        first.reboot()
    attempt = first.sluice("rewind", "s", 0).must().text.strip()
    for step in range(6):
        first.put(step, b"ok." if step < 4 else b"bad", "--attempt", attempt)
    assert archive(first, attempt) == list(range(6))
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="second")
    second.sluice("import", "--from", "saved").must()
    attempt = second.sluice("rewind", "s", 4).must().text.strip()
    steps = archive(second, attempt, "--replace")
    expect(steps == list(range(4)), f"the archive has steps {steps}")
