"""Seeded runs of several legs, with faults, give what real files do. After each launch:

- Every step, row and stub has a real file's values, or gives an error.
- Every complete record that was synced survives, or its loss has failed a launch.
- Exit code 0 means that nothing is missing, and that the stream has ended.
- A legal leg with no fault succeeds.
- A refusal discards nothing, and its advice works.

$SLUICE_SEEDS=FIRST,END tries others.
"""

import contextlib
import dataclasses
import itertools
import json
import os
import random
import re
import shlex
import shutil
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
import zarr

from lab import SLUICE, Lab, Outcome, drawn_leg, run, wait_until
from lab.drawn_leg import FIELDS, Plan, Record
from lab.parallel_models import OPEN_MPI

SEEDS = range(*map(int, os.environ.get("SLUICE_SEEDS", "0,6").split(",")))
LEGS = 5
PROGRAM = [sys.executable, drawn_leg.__file__]
FORMS = ["NETCDF3_64BIT_OFFSET", "NETCDF4", "NETCDF4_CLASSIC"]


def is_among(record: Record, candidates: list[Record]) -> bool:
    return any(all(each[name] == record[name] for name in record) for each in candidates)


def brief(record: Record) -> object:
    return {name: (values[0], values[-1]) for name, values in record.items()}


def is_in_use(folder: Path) -> bool:
    """By any thread, since a process's first may end before the others."""
    return str(folder) in run("sh", "-c", "readlink /proc/*/task/*/cwd", quiet=True).text


class Run:
    def __init__(self, lab: Lab, seed: int) -> None:
        self.lab, self.draw = lab, random.Random(seed)
        draw = self.draw
        self.sharing = ["alone", "tiles", "ranks"][seed % 3]
        self.tiles, self.form = draw.choice([2, 3]), draw.choice(FORMS)
        self.saves = draw.choice(["sync", "close", "seldom"])
        self.has_holes = self.saves != "seldom" and draw.random() < 0.25
        self.per_file = draw.choice([0, 0, 1, 3])  # Of dated files.
        self.keeps_files, self.keeps_steps = draw.random() < 0.2, draw.random() < 0.5

        self.disk, self.out = lab.disk("work", "16m"), lab.folder / "out"
        self.out.mkdir()
        self.stream = "his" if self.per_file else str(self.disk.folder / "his.nc")
        rules = ["[his*]", *["stream = his"] * bool(self.per_file)]
        Path("rules").write_text("\n".join(rules + ["complete = sync"] * self.has_holes))
        self.clusters = self.legs = 0
        self.cluster = lab.up("--nodes", 3, "--flash", 0)

        self.saved: list[Record] = []  # What must survive, by time.
        self.possible: dict[int, list[Record]] = {}  # What else may be there.
        self.ever: dict[int, list[Record]] = {}
        self.in_cluster_from = 0
        self.archive_lags = self.had_short_record = False
        self.file_begins: int | None = None  # Unless a restart must create the file again.
        self.depth = 0.0
        self.copies: dict[str, dict[int, list[Record]]] = {}

    # ---- Legs

    def plan(self, start: int, count: int, creates: bool = False) -> Plan:
        self.legs += 1
        times = range(start, start + count)
        if self.per_file:
            records = [(t, f"his{t // self.per_file}d", t % self.per_file) for t in times]
            created = [time for time, _, record in records if record == 0]
        else:
            creates = creates or self.file_begins is None or start < self.file_begins
            begins = start if creates or self.file_begins is None else self.file_begins
            records, created = [(t, "his", t - begins) for t in times], [start] * creates
        is_new_grid = created and not self.per_file and self.draw.random() < 0.3
        writers = {"alone": 1, "tiles": self.tiles, "ranks": self.draw.randint(1, 3)}[self.sharing]
        return Plan(
            *(self.legs, self.sharing, writers, self.form, self.saves, self.has_holes),
            depth=self.legs if is_new_grid else self.depth,
            records=records,
            creates=created,
            log=str(self.lab.folder / "log"),
        )

    def real_records(self, plan: Plan) -> dict[int, Record]:
        """What the same calls leave in real files, with no fault."""
        real = self.lab.folder / "real"
        records = [(time, str(real), place) for place, (time, _, _) in enumerate(plan.records)]
        alone = dataclasses.replace(plan, sharing="alone", writers=1, fault="", log=os.devnull)
        drawn_leg.write(dataclasses.replace(alone, records=records, creates=[records[0][0]]), 0)
        return {int(each["time"][0]): each for each in drawn_leg.read(f"{real}.nc") or [] if each}

    def launch(self, plan: Plan) -> tuple[Outcome, int]:
        """Also gives the end of the times that all writers were told are saved."""
        Path(plan.log).write_text("")
        options = ["--netcdf-rules", self.lab.folder / "rules", "--wait", "20s"]
        options += ["--archive", self.out, "--archive-options", "--replace"]
        options += ["--keep-files"] * self.keeps_files + ["--consumers=test"] * self.keeps_steps
        program = [*PROGRAM, json.dumps(dataclasses.asdict(plan))]
        if plan.sharing == "ranks":
            program[1:1] = ["-m", "mpi4py"]
            program[:0] = ["mpiexec.openmpi", "-n", str(plan.writers)]
        environment = OPEN_MPI | {"TMPDIR": tempfile.mkdtemp(dir=self.lab.folder)}
        environment["OMPI_MCA_odls_base_sigkill_timeout"] = "0"
        ended = run(
            SLUICE, "run", *options, "--", *program,
            cwd=self.disk.folder, env=environment, quiet=True,
        )  # fmt: skip
        wait_until(lambda: not is_in_use(self.disk.folder), "the last rank has ended")
        told = [line.split() for line in Path(plan.log).read_text().splitlines()]
        end = min(
            max((int(time) + 1 for writer, time in told if int(writer) == each), default=0)
            for each in range(plan.writers)
        )
        said = dict.fromkeys(re.findall(r"^(?:sluice|\w+Error): (?!this run).*", ended.err, re.M))
        print(f"{plan}\n  gave {ended.code}, and confirmed {end}", *said, sep="\n  ")
        if plan.creates and not self.per_file:
            self.file_begins, self.depth = plan.creates[0] if end else None, plan.depth
        if plan.fault == "power cut":
            self.disk.mount_again()
        (self.disk.folder / "ballast").unlink(missing_ok=True)
        return ended, end

    def follow_advice(self, plan: Plan, ended: Outcome) -> bool:
        """A file that is created again, or is not the last, rewinds nothing by itself."""
        start = plan.records[0][0]
        # A program that fails may close half of a record that an earlier leg had.
        said = re.sub(".*only part of record.*", "", ended.err) if plan.fault else ended.err
        commands = {*re.findall(r"sluice (rewind .* \d+)", said)}
        if not commands or start not in self.ever or not (plan.creates or self.per_file):
            return False
        self.check()
        for command in commands:
            print("  advice:", command)
            assert int(command.split()[-1]) == start, "the advice discards other steps"
            run(SLUICE, *shlex.split(command), cwd=self.disk.folder, quiet=True).must()
        self.give_up_from(start)
        return True

    def give_up_from(self, start: int) -> None:
        for time, record in enumerate(self.saved[start:], start):
            self.possible.setdefault(time, []).append(record)
        del self.saved[start:]
        self.in_cluster_from = min(self.in_cluster_from, start)

    def run_legal(self, plan: Plan, stalls: bool = False) -> None:
        start, real = plan.records[0][0], self.real_records(plan)
        with self.archive_stalled() if stalls else contextlib.nullcontext():
            ended, end = self.launch(plan)
            if not end and self.follow_advice(plan, ended):
                ended, end = self.launch(plan)
        assert ended.code == 0 or plan.fault or stalls, "a legal leg has failed"
        self.give_up_from(start)
        if end:
            self.possible.clear()
        self.archive_lags &= not end
        self.archive_lags |= stalls or plan.fault == "power cut"  # That takes the launch's folder.
        self.saved += [real[time] for time in range(start, end)]
        for time, record in real.items():
            self.ever.setdefault(time, []).append(record)
            if time >= end:
                self.possible.setdefault(time, []).append(record)
        if ended.code == 0:
            assert end == plan.records[-1][0] + 1, "it exited with 0, though a call had failed"
            assert [each["closed"] for each in self.cluster.status()["streams"]] == [True]
            self.archive_lags = False
        self.check(must_be_readable=plan.records[-1][1] if ended.code == 0 else "")

    def run_illegal(self, plan: Plan, why: str) -> None:
        ended, _ = self.launch(plan)
        assert ended.code != 0, f"a leg was taken that {why}"
        self.check()

    @contextlib.contextmanager
    def archive_stalled(self) -> Iterator[None]:
        run("mount", "--bind", "-o", "ro", self.out, self.out, quiet=True).must()
        try:
            yield
        finally:
            run("umount", self.out, quiet=True).must()

    def move_to_new_cluster(self) -> None:
        print("a new cluster")
        self.cluster.sluice("down", "--dir", self.cluster.folder, "--discard", quiet=True).must()
        self.clusters += 1
        self.cluster = self.lab.up("--nodes", 3, "--flash", 0, name=f"cluster-{self.clusters}")
        self.in_cluster_from = len(self.saved)
        pairs = zip(self.rows(), self.saved, strict=False)
        archived = len(list(itertools.takewhile(lambda pair: is_among(pair[0], [pair[1]]), pairs)))
        if archived < len(self.saved):
            self.run_illegal(self.plan(len(self.saved), 2), "leaves a gap in its archive")
            self.give_up_from(archived)

    def run_next(self, is_last: bool) -> None:
        draw = self.draw
        if self.saved and not self.possible and not self.keeps_files and draw.random() < 0.25:
            self.try_what_would_blank()
        start = max(0, len(self.saved) - draw.choice([0, 0, 0, 1, 3]))
        plan = self.plan(start, draw.randint(1, 5), creates=draw.random() < 0.3)
        faults = ["kill", "kill", "exception", "stall"]
        faults += [] if self.keeps_files else ["power cut", "full disk"]
        # Only a record that lacks what all earlier ones had is withheld after a plain close.
        if self.sharing != "ranks" and len(plan.records) > 1 and not self.had_short_record:
            faults.append("close and fail")
        fault = draw.choice(faults) if not is_last and draw.random() < 0.6 else ""
        if fault and fault != "stall":
            times = [time for time, _, _ in plan.records][fault == "close and fail" :]
            plan.fault, plan.victim = fault, draw.randrange(plan.writers)
            plan.strikes_at = draw.choice(times), draw.choice(FIELDS)
        plan.is_short = not fault and start == len(self.saved) and draw.random() < 0.15
        plan.is_short &= plan.records[-1][0] not in self.ever
        self.had_short_record |= plan.is_short
        self.run_legal(plan, stalls=fault == "stall")
        if not is_last and draw.random() < (0.6 if fault == "stall" else 0.25):
            self.move_to_new_cluster()
        if self.stubs() and draw.random() < 0.4:
            copy = f"copy-{self.legs}.nc"
            shutil.copy(draw.choice(self.stubs()), self.disk.folder / copy)
            self.copies[copy] = {time: [*self.candidates(time)] for time in self.ever}

    def try_what_would_blank(self) -> None:
        skips = self.draw.random() < 0.5
        plan = self.plan(len(self.saved) + (1 if skips else -1), 1)
        plan.is_short = not skips
        was_short = self.saved[-1]["v"][0] > 1e30
        if plan.creates or was_short or (skips and self.per_file and plan.records[0][2] < 2):
            return
        self.run_illegal(plan, "skips a record" if skips else "writes half of a record again")

    # ---- What is there

    def candidates(self, time: int) -> list[Record]:
        return [self.saved[time]] if time < len(self.saved) else self.possible.get(time, [])

    def rows(self) -> list[Record]:
        if not (self.out / "his.zarr/time").exists():
            return []
        store = zarr.open_consolidated(str(self.out / "his.zarr"), mode="r")
        arrays = {name: store[name][...] for name in ("time", *FIELDS)}
        return [
            {name: np.ravel(values[row]).tolist() for name, values in arrays.items()}
            for row in range(len(arrays["time"]))
        ]

    def steps(self) -> dict[int, Record]:
        with self.cluster.connect() as client:
            observer = client.observer(self.stream)
            opened = {number: observer.open(number) for number in observer.steps()}
            return {
                number: {name: np.ravel(step[name][...]).tolist() for name in step}
                for number, step in opened.items()
            }

    def stubs(self) -> list[Path]:
        is_stub = self.sharing != "tiles" and not self.keeps_files
        return sorted(self.disk.folder.glob("his*.nc")) if is_stub else []

    def check(self, must_be_readable: str = "") -> None:
        rows = self.rows()
        for time, row in enumerate(rows):
            allowed = self.ever.get(time, []) if self.archive_lags else self.candidates(time)
            assert is_among(row, allowed), f"row {time} is {brief(row)}"
        assert self.archive_lags or len(rows) >= len(self.saved), "the archive lacks a record"

        steps = self.steps()
        for time, step in steps.items():
            assert is_among(step, self.candidates(time)), f"step {time} is {brief(step)}"
        if self.keeps_steps:
            assert set(steps) >= set(range(self.in_cluster_from, len(self.saved))), "a step is lost"

        names = [path.name for path in self.stubs()] + list(self.copies)
        if not names:
            return
        words = [SLUICE, "run", "--netcdf", "--", *PROGRAM, *names]
        read = run(*words, cwd=self.disk.folder, quiet=True).must()
        for name, records in json.loads(read.text).items():
            if name == f"{must_be_readable}.nc":
                assert records, read.err
                assert None not in records, read.err
                assert records[-1]["time"] == [len(self.saved) - 1]
            for record in [each for each in records or [] if each]:
                time = int(record["time"][0])
                copy = self.copies.get(name)
                allowed = self.candidates(time) if copy is None else copy.get(time, [])
                assert is_among(record, allowed), f"{name} gives {brief(record)}"


@pytest.mark.parametrize("seed", SEEDS)
def test_drawn_legs(lab: Lab, seed: int) -> None:
    drawn = Run(lab, seed)
    print({name: value for name, value in vars(drawn).items() if isinstance(value, int | str)})
    for leg in range(LEGS):
        drawn.run_next(is_last=leg + 1 == LEGS)
