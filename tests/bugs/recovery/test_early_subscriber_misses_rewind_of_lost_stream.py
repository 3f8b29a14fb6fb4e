"""A group that subscribes again before a lost stream is rewound hears of neither loss nor rewind.

Promise: while a cluster may lack streams, an unknown stream whose writers begin after a rewind
gives "`rewound` once for each consumer, since its group may have read the discarded steps"
(journal/rules/recovery.md).

Trigger: the stream is lost whole, in an accepted loss or by `--discard-on-exit`. The next job
starts its analysis, which subscribes, before it rewinds for the model. The analysis gets steps that
it has already counted, with no error. In the control it subscribes after the rewind, and is told.
"""

import pytest

from lab import THREE, Lab, declaration, error_of, expect, filled
from sluice.errors import DataLostError, RewoundError


@pytest.mark.parametrize("loss", ["accepted", "discard_on_exit"])
def test_early_subscriber_misses_rewind_of_lost_stream(lab: Lab, trigger: bool, loss: str) -> None:
    cluster, declared = lab.nodes(3), declaration(8, consumers={})
    for node in THREE:
        cluster.start(node, flags=[] if loss == "accepted" else ["--discard-on-exit"])
    cluster.await_protected(3)
    with cluster.connect() as first_job:
        first_job.subscribe("s", "g")
        writer, reader = first_job.writer("s"), first_job.reader("s", "g")
        for step in range(3):
            writer.put(step, filled(8, 1), declared)
        reader.next().release()

    if loss == "accepted":
        cluster.wipe(*THREE)
        cluster.found_anew()
    else:
        cluster.stop()
        cluster.wipe(*THREE)  # The job's disks are cleared.
        cluster.start_all()
    assert cluster.status()["may_lack_streams"]

    next_job = cluster.connect()
    if trigger:
        next_job.subscribe("s", "g")
    next_job.rewind("s", 0)
    next_job.subscribe("s", "g")
    next_job.writer("s").put(0, filled(8, 2), declared)
    told = error_of(next_job.reader("s", "g").next)
    expect(isinstance(told, RewoundError | DataLostError), f"it gets step 0 again, with {told!r}")
