"""A reboot loses a step that `keep_newest` had kept, and observers get a clean end of the stream,
with no `data_lost`, if a later step was aborted.

Promise: after a salvage, an observer with no step to open gets `data_lost` (docs/recovery.md).

Trigger: step 1 was declared and aborted before step 0 was put. The control has no step 1.
"""

import sluice
from lab import Lab, declaration, error_of, expect, filled
from lab.scripted import reboot


def test_aborted_step_hides_loss_from_observers(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client, kept = cluster.connect(), declaration(100, keep_newest=True)
    with client.writer("s") as model:
        if trigger:
            model.put(1, filled(100), kept)
            cluster.sluice("abort", "s", 1).must()
        model.put(0, filled(100), kept)
    client.reader("s", "g").release(0)
    assert client.observer("s").latest().number == 0
    reboot(cluster)

    error = error_of(cluster.connect().observer("s").latest)
    expect(isinstance(error, sluice.errors.DataLostError), f"an observer got {error!r}")
