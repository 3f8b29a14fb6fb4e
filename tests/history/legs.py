"""Runs a model leg after leg, with a process for each rank, and kills it. lineage.py judges it."""

import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from random import Random

from .cluster import run_sluice
from .lineage import Model, Way
from .machine import MachineLog
from .record import read_events
from .spans import Spans, fate_of_a_carrier
from .workload import Settings

TICK_SECONDS = 0.25
TICKS_PER_MODEL_FAULT = 12
TICKS_PER_READER_FAULT = 200
TRY_AGAIN = 75
KILLED = 128  # and the signal's number
MPI = ("mpiexec.openmpi", "--allow-run-as-root", "--oversubscribe", "-x", "LD_PRELOAD")
MPI_OPTIONS = (
    "--bind-to",
    "none",
    "--mca",
    "mpi_yield_when_idle",
    "1",
    "--mca",
    "btl",
    "self,vader",
)


def family_of(pid: int) -> list[int]:
    children = []
    with suppress(OSError):
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            children += [int(word) for word in path.read_text().split()]
    return [pid, *(each for child in children for each in family_of(child))]


def send(pids: Iterable[int], number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def stop(pids: Sequence[int], seconds: float) -> None:
    send(pids, signal.SIGSTOP)
    time.sleep(seconds)
    send(pids, signal.SIGCONT)


def kill_families(pids: Sequence[int]) -> None:
    """They are stopped first, so that none starts a process that would be missed."""
    for number in signal.SIGSTOP, signal.SIGKILL:
        send([each for pid in pids for each in family_of(pid)], number)


class Legs:
    def __init__(
        self, way: Way, settings: Settings, python: Path, record: Path, *, doomed: bool
    ) -> None:
        """If it is `doomed`, it is to meet disasters."""
        self._doomed = doomed
        self._way = way
        self._settings = settings
        self._python = python
        self._log = MachineLog(record, 0, notes=True)
        self._folder = record / way.name
        self._folder.mkdir()
        self._random = Random(f"{way.name} {settings.seed}")
        self._wind_down = time.monotonic() + settings.seconds
        self._deadline = self._wind_down + settings.patience

    def run(self) -> None:
        with ThreadPoolExecutor(self._way.readers) as pool:
            readers = [pool.submit(self._run_reader, rank) for rank in range(self._way.readers)]
            try:
                self._run_model()
            finally:
                (self._folder / "over").touch()
        for reader in readers:
            reader.result()

    def _run_model(self) -> None:
        leg, checkpoint, is_last = 0, 0, False
        while not is_last and time.monotonic() < self._deadline:
            first = max(0, checkpoint - self._random.choice((0, 0, 0, 1, 2, 6)))
            end = first + self._random.randint(5, 60 if self._may_strike() else 5)
            self._note("begun", leg=leg, first=first, end=end, checkpoint=checkpoint)
            exit_codes = self._run_leg(leg, first, end)
            self._note("ended", leg=leg, exit_codes=exit_codes)
            checkpoint = min(self._saved_until(leg, first))
            is_last = not any(exit_codes) and not self._may_strike()
            if (self._folder / "out/his.zarr/.zmetadata").exists():
                self._start(
                    self._words("read_archive", leg, 0 if is_last else max(0, first - 8))
                ).wait()
            if self._doomed and any(code > 0 and code < KILLED for code in exit_codes):
                checkpoint = min(checkpoint, self._read_until())
            leg += 1

    def _run_leg(self, leg: int, first: int, end: int) -> list[int]:
        spans = Spans()
        host = self._random.choice(self._settings.hosts)

        def start_rank(rank: int, resumed_at: int = 0) -> "subprocess.Popen[bytes]":
            return self._start(
                [*host, *self._words("write", leg, first, end, rank, resumed_at)], spans
            )

        if self._way.is_netcdf:
            launched = [
                self._start([*host, *self._launch(), *self._words("write", leg, first, end)])
            ]
        else:
            if leg > 0:
                self._rewind(leg, first)
            launched = [start_rank(rank) for rank in range(self._way.writers)]
        while running := [each.pid for each in launched if each.poll() is None]:
            spans.await_load(TICK_SECONDS)
            if time.monotonic() > self._deadline:
                self._note("hung", leg=leg)
                kill_families(running)
            # A model that has saved nothing has no checkpoint to restart from.
            elif self._may_strike() and not self._random.randrange(TICKS_PER_MODEL_FAULT):
                can_restart = leg > 0 or min(self._saved_until(leg, first)) > 0
                if can_restart and (dead := self._strike(leg, running)):
                    rank = [each.pid for each in launched].index(dead)
                    launched[rank].wait()
                    # It repeats no more than the three freed steps that a stream remembers.
                    saved = self._saved_until(leg, first)[rank]
                    launched[rank] = start_rank(rank, saved - self._random.randrange(3))
        spans.let_go()
        while not spans.ended:
            spans.await_load(TICK_SECONDS)
        self._log.write("spans", counts=spans.counts)
        return [each.returncode for each in launched]

    def _strike(self, leg: int, running: list[int]) -> int | None:
        """Returns a rank's process if that is to be restarted alone."""
        everyone = [each for pid in running for each in family_of(pid)]
        ranks = [pid for pid in everyone if self._is_a_rank(pid)]
        if not ranks:
            return None
        one = "crash" if self._way.is_netcdf else "restart"
        how = self._random.choice(("pause", "pause_any", one, one, "cancel"))
        self._note("struck", leg=leg, how=how)
        victim = self._random.choice(everyone if how == "pause_any" else ranks)
        if how == "cancel":
            kill_families(running)
        elif how == one:
            send([victim], signal.SIGKILL)
        else:
            stop([victim], self._random.uniform(0.2, 4))
        return victim if how == "restart" else None

    def _is_a_rank(self, pid: int) -> bool:
        with suppress(OSError):
            return Path(f"/proc/{pid}/cmdline").read_bytes().startswith(bytes(self._python) + b"\0")
        return False

    def _rewind(self, leg: int, first: int) -> None:
        words = self._way.stream(self._folder), str(first), f"--cluster={self._settings.cluster}"
        while (ended := run_sluice(self._settings.sluice, "rewind", *words)).returncode:
            if ended.returncode != TRY_AGAIN or time.monotonic() > self._deadline:
                self._note("failed", leg=leg, message=ended.stderr.decode())
                return

    def _saved_until(self, leg: int, first: int) -> list[int]:
        """For each rank, the first step that it was not told is saved."""
        until = [first] * self._way.writers
        for event in read_events(self._log.path, '"leg_saved"'):
            if (event["way"], event["leg"]) == (self._way.name, leg):
                until[event["rank"]] = max(until[event["rank"]], event["until"])
        return until

    def _read_until(self) -> int:
        """Where to go on after a loss: at the last step that the archive and all readers have."""
        own = [e for e in read_events(self._log.path, '"leg_') if e["way"] == self._way.name]
        return Model(self._way, own).last_step_kept()

    def _run_reader(self, rank: int) -> None:
        """All are on one host, so that they can carry each other's gets."""
        random = Random(f"{self._way.name} {self._settings.seed} {rank}")
        exit_code = -signal.SIGKILL.value
        while exit_code == -signal.SIGKILL and time.monotonic() < self._deadline:
            spans = Spans()
            reader = self._start([*self._settings.hosts[0], *self._words("read", rank)], spans)
            spans.let_go()
            while not spans.ended and time.monotonic() < self._deadline:
                carries = spans.await_load(TICK_SECONDS)
                fate = fate_of_a_carrier(random) if carries else None
                if not carries and not random.randrange(TICKS_PER_READER_FAULT):
                    fate = random.choice(("kill", "stop"))
                if fate and self._may_strike() and not spans.ended:
                    reader.kill() if fate == "kill" else stop([reader.pid], random.uniform(0.1, 1))
                    self._note("struck", how=f"{fate}_{'carrier' if carries else 'reader'}")
                    spans.counts.update([f"{fate} of a carrier"] * carries)
            if not spans.ended:
                reader.kill()
            exit_code = reader.wait()
            self._log.write("spans", counts=spans.counts)
        if exit_code:
            self._note("reader_failed", rank=rank, exit_code=exit_code)

    def _launch(self) -> list[str]:
        words = [
            str(self._settings.sluice),
            "run",
            "--netcdf=his.nc",
            f"--archive={self._folder}/out",
        ]
        words += ["--archive-options=--replace"] * self._doomed
        words += [f"--consumers=maps:{self._way.readers}", "--"]
        ranks = [*MPI, *MPI_OPTIONS, "-n", str(self._way.writers)]
        return words + ranks if self._way.writers > 1 else words

    def _words(self, role: str, *numbers: int) -> list[str]:
        program = self._python, "-B", "-m", f"{__package__}.leg_programs"
        return [str(word) for word in (*program, self._way.name, role, self._log.folder, *numbers)]

    def _start(self, command: list[str], spans: Spans | None = None) -> "subprocess.Popen[bytes]":
        path = Path(__file__).parents[1], self._settings.sluice.parents[1] / "python"
        environment = os.environ | (spans.environment if spans else {})
        environment["PYTHONPATH"] = ":".join(str(each.resolve()) for each in path)
        environment |= {"SLUICE_CLUSTER": str(self._settings.cluster), "OPENBLAS_NUM_THREADS": "1"}
        # An mpiexec that ends removes the folder in $TMPDIR that another may be about to use.
        environment["TMPDIR"] = tempfile.mkdtemp(prefix="tmp-", dir=self._folder)
        with (self._folder / "output.log").open("a") as output:
            return subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                cwd=self._folder,
                env=environment,
                pass_fds=[spans.writing_end] if spans else [],
            )

    def _may_strike(self) -> bool:
        return time.monotonic() < self._wind_down

    def _note(self, kind: str, **details: object) -> None:
        self._log.write(f"leg_{kind}", way=self._way.name, **details)
