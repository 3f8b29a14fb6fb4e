"""A backlog of thousands of steps needs no setting, and a stopped group stops nobody else.

One group of a stream is 10,000 small steps behind, and another, of 512 ranks, keeps up. A step
costs the nodes about what it costs without that backlog.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import sluice
from lab import Lab, Nodes, expect
from lab.deep_backlogs import control_seconds, leave_backlog

BACKLOG = 10_000
READERS = 512
WRITERS = 64
STEPS = 1


def cost_of_steps(cluster: Nodes, stream: str) -> float:
    """Of the nodes' control threads, for steps that the group "analysis" reads at once."""
    array = sluice.Array("a", "int64", (WRITERS,))
    declared = sluice.Declaration([array], participants=WRITERS, consumers={"archive": 1})
    steps = range(BACKLOG, BACKLOG + STEPS)
    marks: list[float] = []
    meeting = threading.Barrier(READERS + WRITERS, lambda: marks.append(control_seconds(cluster)))

    def read(rank: int) -> None:
        client = cluster.connect()
        client.subscribe(stream, "analysis", READERS)
        reader = client.reader(stream, "analysis", rank, timeout=None)
        meeting.wait()
        for number in steps:
            step = reader.next()
            assert step["a"][0] == step.number == number
            step.release()
            meeting.wait()

    def write(rank: int) -> None:
        writer = cluster.connect().writer(stream, rank)
        meeting.wait()
        for number in steps:
            time.sleep(0.2 * rank / WRITERS)  # Ranks do not all finish in the same instant.
            writer.put(number, {"a": np.full(1, number)}, declared, start=(rank,), timeout=None)
            meeting.wait()
        writer.detach()

    with ThreadPoolExecutor(READERS + WRITERS) as pool:
        ranks = [pool.submit(read, rank) for rank in range(READERS)]
        ranks += [pool.submit(write, rank) for rank in range(WRITERS)]
        for rank in ranks:
            rank.add_done_callback(lambda done: meeting.abort() if done.exception() else None)
        for rank in ranks:
            rank.result()
    return marks[-1] - marks[0]


def test_waiting_readers_walk_other_groups_backlog(lab: Lab, trigger: bool, one_run: None) -> None:
    cluster = lab.nodes(4, "--memory", "512MiB")
    cluster.start_all()
    leave_backlog(["ocean" if trigger else "elsewhere"], BACKLOG)
    usual = cost_of_steps(cluster, "ice")
    behind = cost_of_steps(cluster, "ocean")
    print(f"{behind:.2f} s against {usual:.2f} s")
    expect(behind < 4 * usual, f"the steps cost the nodes {behind:.1f} s, and not {usual:.1f} s")
