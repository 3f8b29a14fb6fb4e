"""A stream is joined only with an archive that has its steps.

A first job archives steps 0 to 9. The next, in a new cluster, restarts from a checkpoint and puts
steps 5 to 11 with other values. Its analysis has released 5 to 9. `sluice archive` refuses this
folder ("another run's or job's steps"), but the joined dataset opens, and shows the first job's
rows 5 to 9 before the second job's 10 and 11, with no error. The right answer is `conflict`. The
same holds if the new run is another experiment, which began at step 0.

Cause: `Join` in src/dataset/joining.cpp compares the archive only with steps that are still live,
and looks for freed ones only past the archive's end. For an archive of another cluster or life it
checks nothing else, though the stream's image has `written_from`.

Rule: a join is refused whenever the archive itself would take a row back or refuse to go on, so it
should ask the same judge (src/archive/series/ruling.cpp), or at least refuse an archive that has
not followed this stream if that was written or rewound at or before the archive's last row.
"""

import xarray

from lab import Lab, expect, open_bug
from lab.archives import archive
from lab.dated_models import put_hours
from sluice.errors import SluiceError


@open_bug("join_mixes_two_jobs_steps")
def test_join_mixes_two_jobs_steps(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as model:
        put_hours(model, range(10))
    archive(first).must()
    first.sluice("down", "--dir", first.folder).must()

    client = lab.up("--nodes", 3, name="second").connect()
    restart = 5 if trigger else 10
    put_hours(model := client.writer("s"), range(restart, 12), plus=100, consumers={"maps": 1})
    analysis = client.reader("s", "maps")
    for _ in range(restart, 10):
        analysis.next().release()

    try:
        shown = xarray.open_dataset("s", engine="sluice", archive="out").a.values[:, 0].tolist()
    except SluiceError:
        assert trigger
        return
    wanted = [step + (100.0 if step >= restart else 0.0) for step in range(12)]
    expect(shown == wanted, f"the joined dataset has {shown}, and the run has put {wanted}")
