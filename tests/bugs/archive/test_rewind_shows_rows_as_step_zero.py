"""While rows are being taken back, the store still shows them, but numbered as step 0. A kill or a
full disk leaves it so.

Trigger: a reader opens the store while the archive meets a rewind, or the archive ends at that
moment (here, a full disk). The coordinate is then 0, 1, 2, 0, 0, 0, so `sel(step=0)` gives four
rows, three of them of other steps. With no rewind, the same happens to a short last row of means
when the stream goes on: it gets step 0 and a `step_count` of 0.
Cause: src/archive/series/publisher.cpp (WriteNumbers) pads the chunks of `step` and of the counts
with zeros, and ShowAfresh writes them before `.zmetadata` has the shorter shape. store.h says that
rows are hidden first, and only then overwritten.
"""

from pathlib import Path

from lab import Lab, expect, open_bug, run
from lab.archives import archive, opened
from lab.models import put


@open_bug("rewind_shows_rows_as_step_zero")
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
