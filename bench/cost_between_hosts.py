"""What cost.py measures, on real hosts, with a call for each variable, against a running cluster.

Start it with the same options on all hosts at once: first the model's, which get a rank for each
core, and then the readers'. It finds the cluster by $SLUICE_CLUSTER. Every value is checked.
Host 0 prints each step, and then a line of JSON, whose fields bench/README.md explains.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import sys
import time
from collections.abc import Callable
from functools import partial
from multiprocessing import connection
from pathlib import Path

import numpy as np
from busy_model import HOST_MBIT, HOST_RANKS, RANK_BYTES_PER_S, Fields, Values, Work, stamp
from emulation import now, wait_for

import sluice

LEVELS, COLUMNS = 50, 128
FIGURES = ("host", "handing", "saving", "background")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--hosts", type=int, required=True, help="the model's")
    add("--reader-hosts", type=int, default=1)
    add("--host-index", type=int, required=True)
    add("--coordinator", required=True, metavar="HOST:PORT", help="where host 0 listens")
    add("--mbit", type=float, required=True, help="a model host's link, which scales the bytes")
    add("--stream", default="model", help="each run needs a new one")
    add("--ranks", type=int, default=len(os.sched_getaffinity(0)), help="on every host")
    add("--variables", type=int, default=400)
    add("--period", type=float, default=25, help="seconds of computing between outputs")
    add("--meet-ms", type=float, default=10, help="between the meetings of a host's ranks")
    add("--hosts-meet-ms", type=float, default=1000, help="between those of all hosts")
    add("--steps", type=int, default=3, help="with output in each turn, which has one without")
    add("--turns", type=int, default=8)
    add("--sea", action="store_true", help="fields have no land, and so pack less")
    add("--started-puts", action="store_true", help="in place of a draft, which 0.5.0 lacks")
    add("--spoil", action="store_true", help="put one wrong value, so that the run must fail")
    return parser.parse_args()


class Meeting:
    """Of the first ranks of the model's hosts, who prove the cluster's key to host 0."""

    def __init__(self, options: argparse.Namespace) -> None:
        key = Path(os.environ["SLUICE_CLUSTER"]).with_name("cluster.key").read_bytes()
        host, port = options.coordinator.rsplit(":", 1)
        self.leads = options.host_index == 0
        self.links: list[connection.Connection] = []
        if self.leads:
            with connection.Listener(("", int(port)), backlog=options.hosts, authkey=key) as door:
                self.links += (door.accept() for _ in range(1, options.hosts))
            return

        def joined() -> bool:
            try:
                self.links.append(connection.Client((host, int(port)), authkey=key))
            except ConnectionRefusedError:
                return False
            return True

        wait_for("host 0", joined)

    def gather(self, own: list[list[float]]) -> list[list[float]]:
        """Gives everybody all hosts' rows."""
        if not self.leads:
            self._tell(own)
            return self._hear()
        rows = own + self._hear()
        self._tell(rows)
        return rows

    def _tell(self, rows: list[list[float]]) -> None:
        for link in self.links:
            link.send_bytes(json.dumps(rows).encode())

    def _hear(self) -> list[list[float]]:
        while not all(link.poll() for link in self.links):
            pass
        return [row for link in self.links for row in json.loads(link.recv_bytes())]


class Host:
    """What a host's ranks know. They fork from it."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.work = Work(options.ranks)
        self.figures = np.frombuffer(multiprocessing.RawArray("d", len(FIGURES) * options.ranks))
        host_bytes = RANK_BYTES_PER_S * options.period * HOST_RANKS * options.mbit / HOST_MBIT
        rows = round(host_bytes / (options.ranks * options.variables * 4 * LEVELS * COLUMNS))
        ranks = options.hosts * options.ranks
        self.fields = Fields((LEVELS, max(1, rows), COLUMNS), ranks, options.variables, options.sea)
        self.readers = options.reader_hosts * options.ranks


class Producer:
    def __init__(self, host: Host, place: int) -> None:
        self.host, self.place, self.options = host, place, host.options
        options, fields = host.options, host.fields
        os.sched_setaffinity(0, {sorted(os.sched_getaffinity(0))[place]})
        rank = options.host_index * options.ranks + place
        self.fields, self.start = fields.of(rank), fields.start(rank)
        self.fields[fields.names[0]][0, 0, 1] += options.spoil
        self.layout = sluice.Declaration(
            [sluice.Array(name, "float32", fields.shape) for name in fields.names],
            participants=fields.ranks,
            consumers={"analysis": host.readers},
        )
        self.client = sluice.connect()
        self.writer = self.client.writer(options.stream, rank)
        self.meeting = Meeting(options) if place == 0 else None
        self.meet_all()
        host.work.size(options.meet_ms)

    def meet_all(self) -> float:
        """Returns how long this host waited for the others."""
        self.host.work.meet(self.place)
        began = now()
        if self.meeting:
            self.meeting.gather([])
        self.host.work.meet(self.place)
        return now() - began

    def hand_over(self, step: int) -> Callable[[], None]:
        """A field is the model's again after its call. Returns the wait until all are saved."""
        if not self.options.started_puts:
            draft = self.writer.begin(step, self.layout)
            for name, field in self.fields.items():
                draft.add({name: field}, start=self.start, buffer=field.nbytes)
            return draft.seal

        def put(name: str, field: Values) -> sluice.PendingPut:
            last = name == self.host.fields.names[-1]
            started = self.writer.start_put(
                step, {name: field}, self.layout, start=self.start, seal=last, buffer=field.nbytes
            )
            started.wait_copied()
            return started

        puts = [put(name, field) for name, field in self.fields.items()]

        def save() -> None:
            for started in puts:
                started.retry()

        return save

    def run_step(self, step: int | None, meetings: int) -> dict[str, float]:
        """With no number it has no output. Only a host's first rank gets the figures."""
        options, work = self.options, self.host.work
        self.meet_all()
        began, others_ran = now(), time.process_time() - time.thread_time()
        for field in self.fields.values():
            stamp(field, step or 0)
        handing = now()
        save = None if step is None else self.hand_over(step)
        handing = now() - handing
        for field in self.fields.values():
            stamp(field, -1)
        waited = 0.0
        for meeting in range(1, meetings + 1):
            work.compute()
            if meeting % max(1, round(options.hosts_meet_ms / options.meet_ms)):
                work.meet(self.place)
            else:
                waited += self.meet_all()
        saving = now()
        if save:
            save()
        background = time.process_time() - time.thread_time() - others_ran
        figures = self.host.figures.reshape(-1, len(FIGURES))
        figures[self.place] = now() - began - waited, handing, now() - saving, background
        work.meet(self.place)
        if not self.meeting:
            return {}
        rows = np.array(self.meeting.gather(figures.tolist()))
        return {
            "wall_s": now() - began,
            "host_s": float(np.median(rows[:, 0].reshape(options.hosts, -1).max(axis=1))),
            "handing_s": rows[:, 1].max(),
            "saving_s": rows[:, 2].max(),
            "background_s": rows[:, 3].mean(),
        }

    def meetings_in_period(self) -> int:
        """Ranks compute more slowly together than one alone."""
        meetings = round(self.options.period * 1e3 / self.options.meet_ms)
        trial = self.run_step(None, max(1, meetings // 5))
        if self.meeting:
            self.host.figures[0] = meetings * self.options.period / 5 / trial["host_s"]
        self.host.work.meet(self.place)
        return max(1, round(float(self.host.figures[0])))


def produce(host: Host, place: int) -> None:
    options, producer = host.options, Producer(host, place)
    reports = (options.host_index, place) == (0, 0)
    meetings = producer.meetings_in_period()
    schedule: list[int | None] = [0, None]
    for first in range(1, 1 + options.turns * options.steps, options.steps):
        schedule += [*range(first, first + options.steps), None]
    taken = []
    for step in schedule:
        taken.append((step, producer.run_step(step, meetings)))
        if reports:
            print(step, *(f"{name} {s:.2f}" for name, s in taken[-1][1].items()), flush=True)
    producer.writer.close()
    if not reports:
        return
    wait_for(
        "the readers, who release only what is right", lambda: not producer.client.status().buffers
    )

    def mean(name: str, with_output: bool) -> float:
        steps = (figures for step, figures in taken[1:] if (step is not None) == with_output)
        return statistics.mean(figures[f"{name}_s"] for figures in steps)

    alone = mean("host", False)
    shares = {name: round(mean(name, True) / alone, 3) for name in FIGURES}
    shares["wall"] = round(mean("wall", True) / mean("wall", False), 3)
    step_bytes = host.fields.rank_bytes * host.fields.ranks
    print(json.dumps(shares | {"period_s": round(alone, 2), "step_bytes": step_bytes}))


def consume(host: Host, place: int) -> None:
    options = host.options
    rank = (options.host_index - options.hosts) * options.ranks + place
    whole = np.ones(host.fields.shape, np.float32)
    reader = sluice.connect().reader(options.stream, "analysis", rank, timeout=None)
    for number in range(1 + options.turns * options.steps):
        step = reader.open(number)
        for name in host.fields.names[rank :: host.readers]:
            step.read_into([sluice.Piece(name, whole, (0, 0, 0))])
            host.fields.check(name, number, whole)
        step.release()


def main() -> None:
    options = parse_options()
    os.environ["SLUICE_RUN"] = options.stream
    work = partial(produce if options.host_index < options.hosts else consume, Host(options))
    forks = multiprocessing.get_context("fork")
    ranks = [forks.Process(target=work, args=(i,), daemon=True) for i in range(options.ranks)]
    for rank in ranks:
        rank.start()
    while ranks:
        ended = connection.wait([rank.sentinel for rank in ranks])
        for rank in [rank for rank in ranks if rank.sentinel in ended]:
            rank.join()
            if rank.exitcode:
                sys.exit("a rank failed")
            ranks.remove(rank)


if __name__ == "__main__":
    main()
