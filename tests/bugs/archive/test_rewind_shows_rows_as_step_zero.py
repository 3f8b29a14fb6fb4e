"""Rows keep their numbers for as long as they are shown."""

from pathlib import Path

from lab import Lab, expect, run
from lab.archives import archive, opened
from lab.models import put


def test_rewind_shows_rows_as_step_zero(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    disk = lab.tmpfs("disk", "8m")
    with cluster.connect().writer("s") as writer:
        # The history makes `.zmetadata` larger than the store's other small files.
        put(writer, *range(6), attrs={"history": "x" * 20_000})
    archive(cluster, to=disk / "out").must()
    cluster.sluice("rewind", "s", 3).must()
    cluster.connect().writer("s").close()

    if trigger:
        used = int(run("df", "--output=used", "-k", disk).must().text.split()[1])
        run("mount", "-o", f"remount,size={used + 16}k", disk).must()
    code = archive(cluster, to=disk / "out").code
    assert code in (0, 1)

    store = opened(Path(disk, "out"))
    numbers, values = store.step.values.tolist(), store.a.values[:, 0].tolist()
    assert numbers[:3] == [0, 1, 2]
    expect(numbers == values, f"the rows of steps {values} are numbered {numbers}")
