"""A loss is told, and only an archive with every step is joined.

The archive has steps 0 to 4, and steps 5 to 7 wait for it when all hosts reboot. The model goes on
from its checkpoint at step 8. `sluice archive` exits with 6 for the lost steps, and nobody has
accepted the gap. The joined dataset has the steps 0, 1, 2, 3, 4, 8 and 9, with no error, so a mean
over it is wrong. The right answer is `data_lost` or `conflict`, as a join gives for a step that was
freed without being archived. Before the rewind the join gives steps 0 to 4 untold, and the stream
alone gives `not_yet`, "check its name", where an observer gets `data_lost`.

Cause: `Join` in src/dataset/joining.cpp looks for gaps only by `first_consumed`, which knows of
steps that readers freed, and by the log's `missed`, which a loss does not set. Neither it nor
`List` looks at the loss in the stream's record.

Rule: a dataset whose range reaches into a stream's unaccepted loss fails with `data_lost`.
"""

import xarray

from lab import Lab, expect, open_bug
from lab.archives import archive, await_release, start_archive
from lab.dated_models import put_hours
from sluice.errors import SluiceError


@open_bug("dataset_hides_lost_steps")
def test_dataset_hides_lost_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3, "--flash", 0)
    client = cluster.connect()
    archiver = start_archive(lab)
    put_hours(model := client.writer("s"), range(5))
    await_release(client)
    archiver.kill()
    archiver.wait()
    put_hours(model, range(5, 8))

    if trigger:
        cluster.reboot()
    cluster.sluice("rewind", "s", 8).must()
    with cluster.connect().writer("s") as model:
        put_hours(model, [8, 9])
    assert archive(cluster).code == (6 if trigger else 0)

    try:
        shown = xarray.open_dataset("s", engine="sluice", archive="out").step.values.tolist()
    except SluiceError:
        assert trigger
        return
    expect(shown == list(range(10)), f"the joined dataset has the steps {shown}, with no error")
