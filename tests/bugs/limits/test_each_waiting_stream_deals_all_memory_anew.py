"""Streams whose steps do not all fit take turns, and the nodes go on serving.

An ensemble of 1,000 members, each with a stream, puts one step each, and most of them must wait for
room. Each step is released as soon as it is there. That costs the nodes about what it costs when
all fit.
"""

from lab import KIB, Lab, declaration, expect, filled, wait_until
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


def test_each_waiting_stream_deals_all_memory_anew(lab: Lab, trigger: bool) -> None:
    usual = cost_of_a_step(lab, "roomy", "768MiB")
    tight = cost_of_a_step(lab, "tight", "128MiB" if trigger else "768MiB")
    print(f"{tight:.2f} s against {usual:.2f} s")
    expect(tight < 5 * usual, f"the step cost the nodes {tight:.1f} s, and not {usual:.1f} s")
