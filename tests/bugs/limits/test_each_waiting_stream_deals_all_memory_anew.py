"""Streams whose steps do not all fit take turns, and the nodes go on serving.

An ensemble of 1,000 members, each with a stream, puts one step each, and most of them must wait for
room. Each step is released as soon as it is there. Right: that costs the nodes about what it costs
when all fit. Got: 40 to 50 times as much of their control threads, and one entry alone stops every
node for 2 to 3 s. It grows with the square of the streams. With 4,000 members on nodes of 1 GiB, no
node answers for a minute at a time: in 150 s four steps were released, and a put of 64 bytes to
another stream got `unavailable`.

Cause: core/admission/admission.cpp. Admission::OfferToAll offers room to every waiting stream after
each entry that changes the room. Each step that is admitted, and each that Insist tries in vain,
ends the deal, and the next makes a new core::Grants (core/windows/grants.cpp), which walks and
sorts all streams. Insist's `fits` makes one more at each call. So an entry costs waiting streams x
all streams, on every node, in one turn.

Rule: one entry makes a bounded number of deals, however many streams wait. A refusal that holds for
one waiting step holds for the others of its size, and what is left is offered in a later entry.
"""

from lab import KIB, Lab, declaration, expect, filled, open_bug, wait_until
from lab.deep_backlogs import control_seconds

MEMBERS = 1000
STEP_BYTES = 512 * KIB


def cost_of_a_step(lab: Lab, name: str, memory: str) -> float:
    """Of the nodes' control threads, until every member's step is put and released."""
    cluster = lab.nodes(4, "--memory", memory, name=name)
    cluster.start_all()
    model, analysis = cluster.connect(), cluster.connect()
    declared, data = declaration(STEP_BYTES), filled(STEP_BYTES)
    writers = {f"member-{n}": model.writer(f"member-{n}") for n in range(MEMBERS)}
    before = control_seconds(cluster)
    puts = {name: each.start_put(0, data, declared, timeout=None) for name, each in writers.items()}

    def all_are_released() -> bool:
        for stream in [stream for stream, put in puts.items() if put.done()]:
            puts.pop(stream).wait()
            analysis.reader(stream, "g", timeout=None).release(0)
        return not puts

    wait_until(all_are_released, "the members' steps", 600)
    cost = control_seconds(cluster) - before
    for writer in writers.values():
        writer.close()
    cluster.wipe(*cluster.running())
    return cost


@open_bug("each_waiting_stream_deals_all_memory_anew")
def test_each_waiting_stream_deals_all_memory_anew(lab: Lab, trigger: bool) -> None:
    usual = cost_of_a_step(lab, "roomy", "768MiB")
    tight = cost_of_a_step(lab, "tight", "128MiB" if trigger else "768MiB")
    print(f"{tight:.2f} s against {usual:.2f} s")
    expect(tight < 5 * usual, f"the step cost the nodes {tight:.1f} s, and not {usual:.1f} s")
