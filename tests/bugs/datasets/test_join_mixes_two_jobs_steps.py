"""A stream is not joined with an archive that has another job's steps of the same numbers.

That holds even if those steps have left the cluster.
"""

import xarray

from lab import Lab, expect
from lab.archives import archive
from lab.dated_models import put_hours
from sluice.errors import SluiceError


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
