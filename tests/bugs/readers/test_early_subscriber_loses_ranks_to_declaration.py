"""A job that subscribed before the model declared its group smaller reads half, and ends cleanly.

Trigger: the analysis has grown to 4 ranks and subscribes with that, while the model still declares
its name with 2. If the model is first, `subscribe` fails with `conflict`. If the analysis is first,
nothing fails: ranks 0 and 1 read their quarters and free each step, and ranks 2 and 3 get
`end_of_stream` with no step at all. The same follows a rewind or an import that left no step.
Cause: `Apply` in src/core/rules/subscriptions.cpp checks the agreement only when subscribing. Deal
(src/core/steps/groups.cpp) lets the declaration win in silence, CheckStatedRanks compares the
reader's size with the subscription's and not the step's, and WhyUnknown counts ranks 2 and 3 as
named (src/core/steps/verdicts.cpp).
"""

from lab import Lab, declaration, expect, filled, open_bug
from sluice import SluiceError

RANKS = 4


@open_bug("early_subscriber_loses_ranks_to_declaration")
def test_early_subscriber_loses_ranks_to_declaration(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    client.subscribe("s", "analysis", ranks=RANKS)
    layout = declaration(8, consumers={"analysis": 2 if trigger else RANKS})
    read: list[list[int]] = [[] for _ in range(RANKS)]
    try:
        with client.writer("s") as model:
            for number in range(3):
                model.put(number, filled(8), layout)
        for rank in range(RANKS):
            for step in client.reader("s", "analysis", rank):
                read[rank].append(step.number)
                step.release()
    except SluiceError:
        assert trigger
        if not any(read) or cluster.steps():
            return  # Somebody was told, and nothing is lost.
    expect(read == [[0, 1, 2]] * RANKS, f"the ranks read {read}, and {cluster.steps()} are left")
