"""How much longer a put stalls while readers catch up on a backlog, and while repair goes on.

Run it as root. Hosts are network namespaces with capped links, and nothing outlasts the script.
The values are random bits, so nothing packs, and every one is checked. The last line is JSON, whose
fields bench/README.md explains.
"""

import argparse
import json
import multiprocessing
import statistics
import sys
import time
from collections.abc import Callable
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
from emulation import CLUSTER, Hosts, Links, Ranks, isolate, move_to, now, shell, wait_for
from numpy.typing import NDArray

import sluice

NODES, MODEL_HOSTS, PRODUCERS, READERS = 7, 3, 90, 24
COLUMNS = 4096  # Of 64-bit words.
WARM_UP, CALM, ROUNDS, BACKLOG, HEAD_START_S = 2, 5, 3, 14, 0.7
STREAMS = ("noise", "more")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("program", type=Path, help="the `sluice` that runs the nodes")
    add("--reader-hosts", type=int, default=2, help="0 puts the readers on the model's hosts")
    add("--node-mbit", type=int, default=1500)
    add("--rank-mbit", type=int, default=12000, help="of a host of ranks")
    add("--queue", default="latency 30ms", help="of every link, in the words of tc-tbf")
    add("--beyond-host", action="store_true", help="what a host sends queues at the switch")
    add("--uplink-mbit", type=int, help="the nodes share a rack, whose uplink carries so much")
    add("--mtu", type=int, default=1500)
    add("--rows", type=int, default=4680, help="of 32 KiB, in a step")
    add(
        "--lose-host",
        choices=("never", "catching-up", "idle", "unending"),
        default="catching-up",
        help="what the ranks do while a lost host is repaired",
    )
    add("--spoil", action="store_true", help="put one wrong bit, so that the run must fail")
    return parser.parse_args()


class Site(Hosts):
    def __init__(self, options: argparse.Namespace) -> None:
        self.models = [f"model{i}" for i in range(MODEL_HOSTS)]
        self.readers = [f"reader{i}" for i in range(options.reader_hosts)] or self.models
        super().__init__(
            options.program,
            [options.node_mbit] * NODES,
            dict.fromkeys(self.models + self.readers, options.rank_mbit),
            Links(options.mtu, options.queue, options.beyond_host, uplink_mbit=options.uplink_mbit),
            "1200MiB",
        )

    def lose_a_host(self) -> None:
        victim = next(node["id"] for node in self.status()["nodes"] if not node["leader"])
        shell(f"ip link set node{victim} nomaster")
        self.nodes[victim].kill()

    def has_verdict(self) -> bool:
        return any(node["times_declared_dead"] for node in self.status().get("nodes", ()))

    @staticmethod
    def dropped_packets() -> int:
        """At the switch."""
        return sum(queue["drops"] for queue in json.loads(shell("tc -s -j qdisc show")))


class Field:
    def __init__(self, rows: int) -> None:
        self.noise = np.random.default_rng(77).integers(0, 2**64, (rows, COLUMNS), np.uint64)

    def band(self, rank: int, ranks: int) -> slice:
        return slice(len(self.noise) * rank // ranks, len(self.noise) * (rank + 1) // ranks)

    def values(self, step: int, rows: slice) -> NDArray[np.uint64]:
        return self.noise[rows] ^ np.uint64((step + 1) * 0x9E3779B97F4A7C15 % 2**64)


def produce(site: Site, field: Field, spoil: bool, rank: int, pipe: Connection) -> None:
    move_to(site.models[rank % len(site.models)])
    rows = field.band(rank, PRODUCERS)
    array = sluice.Array("words", "uint64", field.noise.shape)
    layout = sluice.Declaration([array], participants=PRODUCERS, consumers={"analysis": READERS})
    client = sluice.connect(CLUSTER)
    writers = {stream: client.writer(stream, rank) for stream in STREAMS}
    while True:
        stream, step = pipe.recv()
        data = field.values(step, rows)
        data[0, 0] ^= np.uint64(spoil)
        pipe.send("ready")
        time.sleep(max(0, pipe.recv() - now()))
        began = now()
        writers[stream].put(step, [sluice.Piece("words", data, (rows.start, 0))], layout)
        pipe.send(now() - began)


def consume(site: Site, field: Field, rank: int, pipe: Connection) -> None:
    move_to(site.readers[rank % len(site.readers)])
    rows = field.band(rank, READERS)
    client = sluice.connect(CLUSTER)
    readers = {stream: client.reader(stream, "analysis", rank) for stream in STREAMS}
    buffers = [field.noise[rows].copy() for _ in range(BACKLOG)]
    while True:
        pipe.send("ready")
        stream, steps = pipe.recv()
        for number, buffer in zip(steps, buffers, strict=False):
            step = readers[stream].open(number)
            step.read_into([sluice.Piece("words", buffer, (rows.start, 0))])
            step.release()
        pipe.send(now())
        pipe.recv()  # Checking waits until nothing is being timed.
        for number, buffer in zip(steps, buffers, strict=False):
            if not np.array_equal(buffer, field.values(number, rows)):
                sys.exit(f"reader {rank} found a wrong value in step {number}")


class Workflow:
    def __init__(self, site: Site, model: Ranks, analysis: Ranks, stream: str) -> None:
        self.site, self.model, self.analysis, self.stream = site, model, analysis, stream
        self.written = self.checked = 0

    def put(self, after: float = 0.02) -> float:
        """The slowest rank's stall."""
        self.model.ask((self.stream, self.written))
        self.model.tell(now() + after)
        stall: float = max(self.model.hear())
        self.written += 1
        return stall

    def read(
        self, meanwhile: Callable[[], float] = float, most: int = BACKLOG
    ) -> tuple[float, float]:
        """What `meanwhile` returns, and the slowest reader's time."""
        steps, began = range(self.checked, self.written)[:most], now()
        self.analysis.tell((self.stream, steps))
        result = meanwhile()
        took = max(self.analysis.hear()) - began
        self.analysis.ask(None)
        self.checked = steps.stop
        return result, took

    def read_all(self) -> None:
        while self.checked < self.written:
            self.read()

    def calm_step(self) -> tuple[float, float]:
        return self.put(0.2), self.read()[1]

    def fall_behind(self, lose_host: bool = False) -> None:
        for number in range(BACKLOG):
            if lose_host and number == BACKLOG - 2:  # So later puts go around it at once.
                self.site.lose_a_host()
            self.put()
        if lose_host:
            wait_for("the verdict", self.site.has_verdict)

    def catch_up(self, lose_host: bool = False) -> tuple[float, float]:
        self.fall_behind(lose_host)
        stall, took = self.read(lambda: self.put(HEAD_START_S))
        print(f"put {stall * 1e3:.0f} ms, backlog {took * 1e3:.0f} ms", flush=True)
        self.read_all()
        return stall, took

    def put_while(self, condition: Callable[[], bool]) -> float:
        """The median stall of a model that never pauses."""
        stalls = [self.put(0)]
        while condition():
            stalls.append(self.put(0))
        return statistics.median(stalls)

    def catch_up_with_no_pause(self) -> tuple[float, float]:
        self.fall_behind()
        readers = self.analysis.pipes
        result = self.read(lambda: self.put_while(lambda: not all(p.poll() for p in readers)))
        self.read_all()
        return result

    def repair(self, unending: bool) -> tuple[float, float]:
        """The stall meanwhile, and the time to protect a backlog that nobody reads."""
        self.fall_behind(lose_host=True)
        began = now()
        forks = multiprocessing.get_context("fork")
        watch = forks.Process(target=wait_for, args=("repair", self.site.protected))
        watch.start()
        stalls = [0.0]
        if unending:
            busy = Workflow(self.site, self.model, self.analysis, STREAMS[1])
            stalls = [busy.put(0)]
            while watch.is_alive():
                stalls.append(busy.read(partial(busy.put, 0))[0])
            busy.read_all()
        watch.join()
        took = now() - began
        self.read_all()
        return statistics.median(stalls), took


def median_pair(pairs: list[tuple[float, float]]) -> list[float]:
    return [statistics.median(column) for column in zip(*pairs, strict=True)]


def measure(options: argparse.Namespace) -> dict[str, float]:
    site, field = Site(options), Field(options.rows)
    model = Ranks(partial(produce, site, field, options.spoil), PRODUCERS)
    analysis = Ranks(partial(consume, site, field), READERS)
    analysis.hear()
    workflow = Workflow(site, model, analysis, STREAMS[0])
    calm, calm_read = median_pair([workflow.calm_step() for _ in range(WARM_UP + CALM)][WARM_UP:])
    figures = {"calm_stall_ms": calm * 1e3, "calm_read_ms": calm_read * 1e3}
    if options.lose_host in ("idle", "unending"):
        stall, took = workflow.repair(options.lose_host == "unending")
        return figures | {"stall_in_repair": stall / calm, "protected_after_s": took}

    mbit = min(NODES * options.node_mbit, len(site.readers) * options.rank_mbit)
    mbit = min(mbit, options.uplink_mbit or mbit)
    payload = (options.mtu - 52) / (options.mtu + 14)  # What the headers leave.
    links_allow = BACKLOG * field.noise.nbytes / (mbit * 1e6 / 8 * payload)
    stall, took = median_pair([workflow.catch_up() for _ in range(ROUNDS)])
    figures |= {"stall": stall / calm, "catch_up": took / links_allow}
    stall, took = workflow.catch_up_with_no_pause()
    figures |= {"stall_no_pause": stall / calm, "catch_up_no_pause": took / links_allow}
    figures["dropped_packets"] = site.dropped_packets()
    if options.lose_host == "catching-up":
        stall, took = workflow.catch_up(lose_host=True)
        figures |= {"stall_host_lost": stall / calm, "catch_up_host_lost": took / links_allow}
    return figures


def main() -> None:
    options = parse_options()
    isolate()
    print(json.dumps({name: round(value, 2) for name, value in measure(options).items()}))


if __name__ == "__main__":
    main()
