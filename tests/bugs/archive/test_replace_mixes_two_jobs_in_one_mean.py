"""With `--replace`, old steps go from the new job's first on, though the archive starts late."""

from lab import Lab, expect
from lab.archives import archive, opened
from lab.models import put


def test_replace_mixes_two_jobs_in_one_mean(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as writer:
        put(writer, *range(8))
    archive(first, "--mean", 4).must()

    second = lab.up("--nodes", 3, name="second")
    second.sluice("rewind", "s", 4).must()
    client = second.connect()
    with client.writer("s") as writer:
        put(writer, *range(4, 8), plus=100, consumers={"analysis": 1})
    analysis = client.reader("s", "analysis")
    for _ in range(2 if trigger else 0):
        analysis.next().release()
    code = archive(second, "--mean", 4, "--replace").code

    row = opened().isel(step=-1)
    got = row.step_count.item(), row.a.values[0].item()
    right = (2, 106.5) if trigger else (4, 105.5)
    expect(code == 0 and got == right, f"the count and mean of steps 104 to 107 are {got}")
