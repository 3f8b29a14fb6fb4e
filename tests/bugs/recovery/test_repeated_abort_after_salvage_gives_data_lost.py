"""An abort that has taken effect gives `data_lost` when it is repeated.

Trigger: after a reboot of all hosts, and before the stream is rewound, a kept step is aborted
twice. The client repeats a call by itself when it loses the answer.
Cause: src/core/ledger.cpp. MayPrecedeRewind lets an abort pass only while its step is live.
"""

from lab import Lab, expect, open_bug
from lab.flash import FLASH, put_backlog


@open_bug("repeated_abort_after_salvage_gives_data_lost")
def test_repeated_abort_after_salvage_gives_data_lost(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH)
    cluster.start_all()
    step = put_backlog(cluster, durable=2)[0]
    if trigger:
        cluster.power_off(0, 1, 2)
    else:
        cluster.kill(0, 1, 2)
    for node in range(3):
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"])

    cluster.sluice("abort", "s", step).must()
    again = cluster.sluice("abort", "s", step)
    expect(again.code == 0, f"the repeat failed: {again}")
