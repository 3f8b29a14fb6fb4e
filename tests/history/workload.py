"""Runs this machine's share of the ranks against a cluster, and restarts those that die."""

import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import asdict, dataclass, replace
from itertools import count, cycle
from pathlib import Path
from random import Random

from .cluster import run_sluice
from .liveness import is_empty, is_healthy, is_whole
from .machine import MachineLog, exchange_beacons, fetch_status, log_stalls, log_status
from .record import Event, Stream, read_events
from .spans import Spans, fate_of_a_carrier

# The longest outlasts the fill timeout and the checker's slack, so that silence would show.
RESTART_DELAYS = (0, 0, 0, 0, 0.1, 0.3, 0.3, 1.5, 5.5)
MORTAL_RESTART_DELAYS = (0, 1.5, 7.5, 7.5)
STATUS_SECONDS = 0.2


@dataclass(frozen=True)
class Settings:
    sluice: Path
    recorder: Path
    cluster: Path
    seed: int
    seconds: float
    patience: float  # for finishing, once `seconds` are over
    pace_ms: int
    streams: list[str]
    peers: list[tuple[str, int]]  # every client machine, this one too; empty if it is alone
    hosts: Sequence[Sequence[str]] = ((),)  # Ranks take turns to start with each of these prefixes.


ONE_GROUP = {"maps": 2}
TWO_GROUPS = {"maps": 1, "archive": 1}
_DIRECTED = Stream("directed", 3, {"maps": 1}, 1 << 20, steady_steps=24, directed=True)
_FINE = Stream("fine", 3, ONE_GROUP, 512 << 10, most_arrays=1, fine=True, slowdown=3)
_RESTARTED = Stream("restarted", 2, {"maps": 1}, 512 << 10, fill_timeout_ms=60_000, restarted=True)
_RESTARTED_STREAMS = (
    _RESTARTED,
    replace(_RESTARTED, name="restarted-tiny", array_bytes=4 << 10),
    replace(_RESTARTED, name="hoarded", array_bytes=4 << 20, hoarded=True),
    replace(_RESTARTED, name="scripted", array_bytes=128 << 10, scripted=True),
)
STREAMS = (
    Stream("large", 3, {"maps": 2, "archive": 1}, 4 << 20, observed=True),
    Stream("steady", 4, ONE_GROUP, 1 << 20, queue_limit=8, steady_steps=24, observed=True),
    Stream("tiny", 2, TWO_GROUPS, 8 << 10, queue_limit=3),
    Stream("swapped", 2, TWO_GROUPS, 2 << 20, swapped=True, slowdown=2),
    replace(_FINE, most_arrays=2, queue_limit=4, steady_steps=24),
    replace(_FINE, name="fine-swapped", groups=TWO_GROUPS, swapped=True, slowdown=2),
    _DIRECTED,
    replace(_DIRECTED, name="directed-fine", array_bytes=512 << 10, most_arrays=1, fine=True),
    Stream("huge", 1, {"maps": 1}, 192 << 20, 2, most_arrays=1, steady_steps=6, slowdown=25),
    Stream("contiguous", 2, ONE_GROUP, 6 << 20, 3, most_arrays=1, contiguous=True, slowdown=2),
    Stream("wide", 2, {"maps": 3}, 32 << 20, 3, most_arrays=1, slowdown=8),
    Stream(
        "listed",
        3,
        {"maps": 2},
        1 << 20,
        queue_limit=4,
        steady_steps=12,
        listed=True,
        observed=True,
    ),
    Stream("mortal", 1, TWO_GROUPS, 8 << 10, fill_timeout_ms=3000, mortal=True),
    Stream("mortal-pair", 2, ONE_GROUP, 8 << 10, queue_limit=3, mortal=True),
    *_RESTARTED_STREAMS,
    *(replace(each, name=f"doomed-{each.name}") for each in _RESTARTED_STREAMS),
    Stream("kept", 2, ONE_GROUP, 256 << 10, queue_limit=3, observed=True, kept=True, slowdown=4),
    Stream("followed", 2, {}, 512 << 10, queue_limit=6, subscribers=4),
    Stream("pooled", 2, {}, 512 << 10, queue_limit=6, workers=3),
    Stream("coupled", 1, {}, 4, coupled=True),
    Stream("piecewise", 3, TWO_GROUPS, 64 << 10, 4, most_arrays=20, steady_steps=9, piecewise=True),
    Stream("piecewise-listed", 2, ONE_GROUP, 64 << 10, 4, listed=True, piecewise=True),
    Stream("carried", 3, {"maps": 12}, 256 << 10, 3, most_arrays=12, contiguous=True, carried=True),
)
SEED_STRIDE = 22  # It stays as it is when streams are added, so that the others' seeds do too.
DOOMED_STREAMS = [stream.name for stream in STREAMS if stream.name.startswith("doomed-")]
_ON_REQUEST = {"huge", "wide", "kept", "followed", "pooled", "coupled", *DOOMED_STREAMS}
USUAL_STREAMS = [
    s.name for s in STREAMS if s.name not in _ON_REQUEST and not s.piecewise and not s.carried
]


def streams(seed: int, names: list[str]) -> list[Stream]:
    return [
        replace(each, name=f"{each.name}-{seed}", seed=SEED_STRIDE * seed + index)
        for index, each in enumerate(STREAMS)
        if each.name in names
    ]


class Workload:
    def __init__(self, settings: Settings, log: MachineLog) -> None:
        self._settings = settings
        self._log = log
        self._wind_down = time.monotonic() + settings.seconds
        self._deadline = self._wind_down + settings.patience

    def run(self, others: Sequence["Future[None]"] = ()) -> None:
        """Returns when the ranks and `others` are done and the cluster is empty, or too late."""
        ranks = [
            (stream, rank.group, rank.number)
            for stream in streams(self._settings.seed, self._settings.streams)
            for rank in stream.ranks()
        ]
        own = ranks[self._log.machine :: len(self._settings.peers) or 1]
        stop = threading.Event()
        with ThreadPoolExecutor(len(own) + 2) as pool:
            watches = [pool.submit(log_stalls, self._log, stop)]
            if peers := self._settings.peers:
                watches.append(pool.submit(exchange_beacons, self._log, peers, stop))
            tasks = [
                pool.submit(self._run_rank, *rank, host)
                for rank, host in zip(own, cycle(range(len(self._settings.hosts))))
            ]
            try:
                while time.monotonic() < self._deadline:
                    done = all(task.done() for task in [*tasks, *others])
                    if self._sample_shows_rest(drop_kept_steps=done) and done:
                        break
                    time.sleep(STATUS_SECONDS)
            finally:
                stop.set()
        for task in [*tasks, *watches]:
            task.result()

    def _sample_shows_rest(self, *, drop_kept_steps: bool) -> bool:
        asked_ns = time.monotonic_ns()
        status = fetch_status(self._settings.sluice, self._settings.cluster)
        log_status(self._log, status, asked_ns)
        if status is not None and drop_kept_steps:
            self._drop_kept_step(status)
            self._drop_lost_files(status)
        return status is not None and is_whole(status) and is_empty(status)

    def _drop_lost_files(self, status: Event) -> None:
        """An accepted loss keeps its steps' files until the operator lets them go."""
        if is_healthy(status) and status["keeps_lost_files"] and not status["buffers"]:
            self._log.write("forgetting")
            run_sluice(self._settings.sluice, "forget", f"--cluster={self._settings.cluster}")

    def _drop_kept_step(self, status: Event) -> None:
        """Only one that is alone, complete and released, so that any other stays to be seen."""
        name = f"kept-{self._settings.seed}"
        steps = [each for each in status["buffers"] if each["stream"] == name]
        if len(steps) == 1 and not steps[0]["lagging"] and not steps[0]["missing_count"]:
            words = name, str(steps[0]["step"]), f"--cluster={self._settings.cluster}"
            run_sluice(self._settings.sluice, "abort", *words)

    def _run_rank(self, stream: Stream, group: str, number: int, host: int) -> None:
        rank_name = f"{stream.name}.{group or 'producer'}-{number}"
        random = Random(rank_name)
        reached = 0
        host = 0 if stream.carried and group else host
        for life in count():
            name = f"{rank_name}.{life}"
            options = {
                "stream": asdict(stream),
                "group": group,
                "rank": number,
                "first_step": max(0, reached - random.randrange(3)),
                "luck": random.getrandbits(32),
                "pace_ms": self._settings.pace_ms * stream.slowdown,
                "wind_down_ns": int(self._wind_down * 1e9),
            }
            path = self._log.folder / f"{name}.jsonl"
            self._log.write("started", process=name, host=host, **options)
            command = [*self._settings.hosts[host], *self._program(stream), json.dumps(options)]
            if stream.participants > 1:  # A rank is restarted alone, so it keeps its run's name.
                command = ["env", "SLUICE_RUN=history", *command]
            exit_code = self._run_process(path, command, stream)
            self._log.write("ended", process=name, exit_code=exit_code)
            if exit_code != -signal.SIGKILL or time.monotonic() > self._deadline:
                return
            reached = max([reached, *(event.get("step", 0) for event in read_events(path))])
            time.sleep(random.choice(MORTAL_RESTART_DELAYS if stream.mortal else RESTART_DELAYS))

    def _program(self, stream: Stream) -> list[str]:
        if stream.scripted:
            return [sys.executable, "-B", "-m", f"{__package__}.script", str(self._settings.sluice)]
        return [str(self._settings.recorder)]

    def _run_process(self, path: Path, command: list[str], stream: Stream) -> int:
        random = Random(path.stem)
        environment = os.environ | {"SLUICE_CLUSTER": str(self._settings.cluster)}
        environment["SLUICE_PACKING"] = Random(path.name).choice(["on", "on", "auto", "off"])
        spans = Spans()
        environment |= spans.environment if stream.piecewise or stream.carried else {}
        ends = [spans.writing_end]
        with (
            path.open("x") as output,
            subprocess.Popen(command, stdout=output, env=environment, pass_fds=ends) as process,
        ):
            spans.let_go()
            while time.monotonic() < self._deadline:
                carries = spans.await_load(0.5)
                if spans.ended:
                    self._log.write("spans", counts=spans.counts)
                    return process.wait()
                if time.monotonic() > self._wind_down:
                    continue
                if carries and (fate := fate_of_a_carrier(random)):
                    spans.counts[f"{fate} of a carrier"] += 1
                    if fate == "kill":
                        process.kill()
                    else:
                        self._pause(process, path.stem, random.uniform(0.1, 1))
                elif not carries and random.randrange(150) == 0:
                    self._pause(process, path.stem, random.uniform(0.2, 4))
            self._log.write("hung", process=path.stem)
            process.kill()
            return process.wait()

    def _pause(self, process: "subprocess.Popen[bytes]", name: str, seconds: float) -> None:
        paused_ns = time.monotonic_ns()
        process.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        process.send_signal(signal.SIGCONT)
        self._log.write("resumed", process=name, paused_ns=paused_ns)
