"""Whether anything starves or hangs on a site that is never quiet, while ranks and nodes fail.

Run it as root. Three jobs share the nodes' capped links and never pause: two coupled models that
wait for each other's fields, a model with its analysis, and viewers of steps that stay. Each line
is one trouble, with the median and the longest call of each job in ms. Every value is checked.
"""

import argparse
import multiprocessing
import os
import random
import shutil
import signal
import statistics
import sys
import time
from collections.abc import Callable
from functools import partial
from itertools import count
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import TypeVar

import numpy as np
from emulation import CLUSTER, RUN, Hosts, Links, isolate, move_to, now, shell, wait_for

import sluice
from sluice import errors

NODES, RANKS, KEPT_STEPS, MEMORY = 7, 8, 24, "400MiB"
MODEL_HOSTS, READER_HOSTS = ("model0", "model1"), ("reader0", "reader1", "reader2", "model0")
WORDS = {"ocean": 2**16, "air": 2**16, "model": 2**19, "kept": 2**19}  # Of a rank, in a step.
NOISE = np.random.default_rng(7).integers(0, 2**64, max(WORDS.values()), np.uint64)
MOST_ATTEMPTS = 2**16
CALLS = RUN / "calls"
LAST_PUT = multiprocessing.RawArray("q", RANKS)
T = TypeVar("T")


def patiently(job: str, call: Callable[[], T]) -> T:
    """Repeats the call for as long as it may be repeated, and records its time."""
    began = now()
    while True:
        try:
            result = call()
            break
        except (errors.RetryableError, errors.IncompleteError, errors.ProducerLostError):
            time.sleep(0.1)
    with CALLS.open("a") as calls:
        calls.write(f"{job} {now() - began}\n")
    return result


def put(writer: sluice.Writer, stream: str, rank: int, step: int, attempt: int = 0) -> None:
    words = WORDS[stream]
    array = sluice.Array("words", "uint64", RANKS * words)
    layout = sluice.Declaration([array], participants=RANKS, consumers={"readers": RANKS})
    values = NOISE[:words] ^ np.uint64((step * RANKS + rank) * MOST_ATTEMPTS + attempt)
    piece = sluice.Piece("words", values, (rank * words,))
    patiently(f"{stream}.put", lambda: writer.put(step, [piece], layout))


def read(step: sluice.Step, stream: str, rank: int) -> None:
    words = WORDS[stream]
    values = np.empty(words, np.uint64)
    piece = sluice.Piece("words", values, (rank * words,))
    patiently(f"{stream}.get", lambda: step.read_into([piece]))
    values ^= NOISE[:words]
    if (values != values[0]).any() or int(values[0]) // MOST_ATTEMPTS != step.number * RANKS + rank:
        sys.exit(f"a wrong value in step {step.number} of {stream}")


def couple(own: str, other: str, rank: int) -> None:
    client = sluice.connect(CLUSTER)
    writer, reader = client.writer(own, rank), client.reader(other, "readers", rank)
    for number in count():
        put(writer, own, rank, number)
        step = patiently(f"{other}.wait", partial(reader.open, number))
        read(step, other, rank)
        step.release()


def produce(stream: str, steps: range, attempt: int, rank: int) -> None:
    with sluice.connect(CLUSTER) as client:
        writer = client.writer(stream, rank)
        for number in steps:
            put(writer, stream, rank, number, attempt)
            LAST_PUT[rank] = number
        writer.detach()


def analyse(rank: int) -> None:
    reader = sluice.connect(CLUSTER).reader("model", "readers", rank)
    while True:
        try:
            step = patiently("model.wait", reader.next)
            read(step, "model", rank)
            step.release()
        except errors.RewoundError:
            pass


def view(rank: int) -> None:
    reader = sluice.connect(CLUSTER).reader("kept", "readers", rank)
    steps = [reader.open(number) for number in range(KEPT_STEPS)]
    for number in count():
        read(steps[number % KEPT_STEPS], "kept", rank)


def start(work: Callable[[int], None], hosts: tuple[str, ...]) -> list[BaseProcess]:
    def run(rank: int) -> None:
        move_to(hosts[rank % len(hosts)])
        work(rank)

    forks = multiprocessing.get_context("fork")
    ranks: list[BaseProcess] = [forks.Process(target=run, args=(r,)) for r in range(RANKS)]
    for rank in ranks:
        rank.daemon = True
        rank.start()
    return ranks


class Site:
    def __init__(self, options: argparse.Namespace) -> None:
        others = dict.fromkeys(MODEL_HOSTS + READER_HOSTS, 4 * options.node_mbit)
        links = Links(1500, beyond_host=options.beyond_host)
        self.hosts = Hosts(options.program, [options.node_mbit] * NODES, others, links, MEMORY)
        self.random, self.attempts = random.Random(options.seed), count()
        for rank in start(partial(produce, "kept", range(KEPT_STEPS), 0), MODEL_HOSTS):
            rank.join()
        self.jobs: dict[str, list[BaseProcess]] = {}

    def start_jobs(self) -> None:
        self.jobs = {
            "ocean": start(partial(couple, "ocean", "air"), MODEL_HOSTS[:1]),
            "air": start(partial(couple, "air", "ocean"), MODEL_HOSTS[1:]),
            "analysis": start(analyse, READER_HOSTS),
            "viewers": start(view, READER_HOSTS),
        }
        self.start_model(0)

    def start_model(self, first: int) -> None:
        work = partial(produce, "model", range(first, 2**30), next(self.attempts))
        self.jobs["model"] = start(work, MODEL_HOSTS)

    def stop(self, job: str) -> str:
        ranks = self.random.sample(self.jobs[job], self.random.choice((1, 4, RANKS)))
        seconds = self.random.choice((0.3, 2, 6))
        for number, pause in ((signal.SIGSTOP, seconds), (signal.SIGCONT, 0)):
            for rank in ranks:
                os.kill(rank.pid or sys.exit("no such rank"), number)
            time.sleep(pause)
        return f"{len(ranks)} of {job} stop for {seconds} s"

    def rewind(self) -> str:
        """The old model is stopped in the middle of its puts, and killed only afterwards."""
        old = self.jobs["model"]
        for rank in old:
            os.kill(rank.pid or sys.exit("no such rank"), signal.SIGSTOP)
        first = max(0, min(LAST_PUT) - self.random.randrange(4))
        shell(f"{self.hosts.program} rewind --cluster {CLUSTER} model {first}")
        self.start_model(first)
        time.sleep(2)
        for rank in old:
            rank.kill()
        return f"a rewind to step {first}"

    def wipe(self) -> str:
        node = self.random.randrange(NODES)
        self.hosts.nodes[node].kill()
        self.hosts.nodes[node].wait()
        shutil.rmtree(RUN / f"state{node}")
        for entry in (RUN / f"node{node}").iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
        wait_for("the loss to show", lambda: not self.hosts.protected())
        began = now()
        self.hosts.nodes[node] = self.hosts.start(node, MEMORY)
        wait_for("repair", self.hosts.protected)
        return f"node {node} is wiped, and repaired in {now() - began:.1f} s"

    def report(self, trouble: str) -> None:
        """Fails unless every job still gets on."""
        CALLS.replace(RUN / "during")
        time.sleep(3)
        if any(not rank.is_alive() for ranks in self.jobs.values() for rank in ranks):
            sys.exit(f"a rank has failed after this: {trouble}")
        later = CALLS.replace(RUN / "later").read_text().splitlines()
        times: dict[str, list[float]] = {}
        for job, took in map(str.split, (RUN / "during").read_text().splitlines() + later):
            times.setdefault(job, []).append(float(took) * 1e3)
        jobs = ("ocean.put", "air.get", "air.wait", "model.put", "model.get", "kept.get")
        if stuck := set(jobs) - {line.split()[0] for line in later}:
            sys.exit(f"{stuck} made no progress after this: {trouble}")
        figures = (f"{j} {statistics.median(times[j]):.0f}/{max(times[j]):.0f}" for j in jobs)
        print(f"{trouble}:", *figures, sep="  ", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("program", type=Path, help="the `sluice` that runs the nodes")
    add("--seconds", type=int, default=600)
    add("--node-mbit", type=int, default=500)
    add("--beyond-host", action="store_true", help="what a host sends queues at the switch")
    add("--seed", type=int, default=1)
    options = parser.parse_args()
    isolate()
    site = Site(options)
    print("With no load:", site.wipe(), flush=True)
    site.start_jobs()
    time.sleep(3)
    site.report("The start")
    stops = [partial(site.stop, job) for job in ("ocean", "model", "analysis", "viewers")]
    deadline = now() + options.seconds
    while now() < deadline:
        troubles: list[Callable[[], str]] = [*stops, site.rewind, site.wipe]
        for trouble in site.random.sample(troubles, len(troubles)):
            site.report(trouble())


if __name__ == "__main__":
    main()
