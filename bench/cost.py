"""How much longer a model takes for its output, if it leaves no core idle and has few nodes.

At full size, 4,096 ranks on hosts of 128 put 2 TB every 25 s to 24 nodes of 256 GB, and every host
has 50 Gbit/s. Here there are fewer ranks and the period is shorter, but a rank has the same bytes a
second, and the same share of the links and of the memory. Run it as root. Every value is checked.
The last line is JSON, whose fields bench/README.md explains.
"""

import argparse
import json
import os
import statistics
import time
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
from busy_model import FULL_RANKS, HOST_MBIT, HOST_RANKS, RANK_BYTES_PER_S, Fields, Work, stamp
from emulation import CLUSTER, Hosts, Links, Ranks, isolate, move_to, now
from numpy.typing import NDArray

import sluice

NODES, MTU = 24, 2044
STEPS_OF_MEMORY = NODES * 256e9 / 2e12
NODE_OVERHEAD_BYTES = 40 << 20  # Which is nothing at full size.
TILE, READERS, STREAM = (50, 96, 128), 4, "model"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("program", type=Path, help="the `sluice` that runs the nodes")
    add("--ranks", type=int, default=12, help="each takes a core; nodes and readers share the rest")
    add("--period", type=float, default=2.5, help="seconds of computing between outputs")
    add("--meet-ms", type=float, default=10, help="of computing between the ranks' meetings")
    add("--steps", type=int, default=3, help="in each turn")
    add("--turns", type=int, default=3, help="with output, and as many without")
    add("--sea", action="store_true", help="fields have no land, and so pack less")
    add("--no-offload", action="store_true", help="cores cut segments into packets, and not cards")
    add("--blocking", action="store_true", help="plain puts in place of early ones")
    add("--spoil", action="store_true", help="put one wrong value, so that the run must fail")
    options = parser.parse_args()
    if not 0 < options.ranks < len(os.sched_getaffinity(0)):
        parser.error("--ranks must leave a core for the nodes")
    return options


class Model:
    """What all ranks know."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.cores = sorted(os.sched_getaffinity(0))[: options.ranks]
        self.work = Work(options.ranks)
        self.work.size(options.meet_ms)
        count = max(1, round(RANK_BYTES_PER_S * options.period / (4 * np.prod(TILE))))
        self.fields = Fields(TILE, options.ranks, count, options.sea)


def produce(model: Model, rank: int, pipe: Connection) -> None:
    options = model.options
    move_to("model")
    os.sched_setaffinity(0, {model.cores[rank]})
    fields = model.fields.of(rank)
    fields[model.fields.names[0]][0, 0, 1] += options.spoil
    arrays = [sluice.Array(name, "float32", model.fields.shape) for name in fields]
    layout = sluice.Declaration(arrays, participants=options.ranks, consumers={"analysis": READERS})
    writer = sluice.connect(CLUSTER).writer(STREAM, rank)
    start = model.fields.start(rank)
    buffer = None if options.blocking else 0.75 * model.fields.rank_bytes
    while True:
        steps, meetings, with_output = pipe.recv()
        model.work.meet(rank)
        began, held, others_ran = now(), 0.0, time.process_time() - time.thread_time()
        for step in steps:
            for field in fields.values():
                stamp(field, step)
            held -= now()
            put = with_output and writer.start_put(step, fields, layout, start=start, buffer=buffer)
            if put:
                put.wait() if options.blocking else put.wait_copied()
            held += now()
            for field in fields.values():
                stamp(field, -1)
            for _ in range(meetings):
                model.work.compute()
                model.work.meet(rank)
            held -= now()
            if put:
                put.wait()
            held += now()
        pipe.send((now() - began, held, time.process_time() - time.thread_time() - others_ran))


def consume(model: Model, reader_rank: int, pipe: Connection) -> None:
    move_to("analysis")
    client = sluice.connect(CLUSTER)
    reader = client.reader(STREAM, "analysis", reader_rank)
    names = model.fields.names[reader_rank::READERS]
    got = {name: np.ones(model.fields.shape, "f4") for name in names}
    while True:
        stored = 0
        for number in pipe.recv():
            step = reader.open(number)
            stored = next(b.memory_bytes for b in client.status().buffers if b.step == number)
            step.read_into([sluice.Piece(name, out, (0, 0, 0)) for name, out in got.items()])
            step.release()
            for name, out in got.items():
                model.fields.check(name, number, out)
        pipe.send(stored)


def measure(options: argparse.Namespace) -> dict[str, object]:
    model = Model(options)
    os.sched_setaffinity(0, os.sched_getaffinity(0) - set(model.cores))
    step_bytes = options.ranks * model.fields.rank_bytes
    Hosts(
        options.program,
        [HOST_MBIT * options.ranks // FULL_RANKS] * NODES,
        dict.fromkeys(("model", "analysis"), HOST_MBIT * options.ranks // HOST_RANKS),
        Links(MTU, offload=not options.no_offload),
        f"{max(64, int(STEPS_OF_MEMORY * step_bytes / NODES + NODE_OVERHEAD_BYTES) >> 20)}MiB",
    )
    ranks = Ranks(partial(produce, model), options.ranks)
    analysis = Ranks(partial(consume, model), READERS)

    def turn(steps: range, with_output: bool) -> NDArray[np.float64]:
        """The wall time, the longest that a rank was held, and its other threads' mean CPU time."""
        analysis.tell(steps if with_output else ())
        wall, held, background = np.transpose(ranks.ask((steps, meetings, with_output)))
        return np.array([wall.max(), held.max(), background.mean(), max(analysis.hear())])

    meetings = round(options.period * 1e3 / options.meet_ms)
    turn(range(1), True)
    # Ranks compute more slowly together than one alone.
    meetings = max(1, round(meetings * options.period / turn(range(1), False)[0]))
    ratios, shares = [], []
    for first in range(1, 1 + options.turns * options.steps, options.steps):
        steps = range(first, first + options.steps)
        alone = turn(steps, False)[0]
        wall, held, background, stored = turn(steps, True)
        ratios.append(round(wall / alone, 3))
        shares.append((held / alone, background / alone))
    held, background = np.median(shares, axis=0).round(3)
    return {
        "wall": round(statistics.median(ratios), 3),
        "turns": ratios,
        "held": held,
        "background": background,
        "period_s": round(alone / options.steps, 2),
        "stored": round(stored / step_bytes, 2),
    }


def main() -> None:
    options = parse_options()
    isolate()
    print(json.dumps(measure(options)))


if __name__ == "__main__":
    main()
