"""A rewind from before an export does not count against that export's steps."""

from lab import Lab, expect, wait_until
from lab.archives import archive, opened, start_archive, steps_in
from lab.models import put


def test_requeued_job_leaves_out_good_steps(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as writer:
        put(writer, *range(4))
    archive(first).must()
    first.sluice("rewind", "s", 2).must()
    with first.connect().writer("s") as writer:
        put(writer, *range(2, 6), plus=100)
    first.sluice("export", "--to", "saved").must()

    if trigger:
        second = lab.up("--nodes", 3, name="second")
        assert (
            second.sluice(
                "import", "--from", "saved", "--keep-open", "--part", "1/2", "--wait", 2
            ).code
            == 75
        )
        archiver = start_archive(lab, "--replace")
        wait_until(lambda: steps_in() != [0, 1, 2, 3], "the archive to follow the rewind")
        archiver.kill()
        archiver.wait()

    third = lab.up("--nodes", 3, name="third")
    third.sluice("import", "--from", "saved", "--keep-open").must()
    with third.connect().writer("s") as writer:
        put(writer, 6, plus=100)
    archive(third, "--replace").must()
    values = opened().a.values[:, 0].tolist()
    expect(
        values == [0, 1, 102, 103, 104, 105, 106],
        f"it exits with 0 and has {values}; the cluster holds {third.steps()}",
    )
