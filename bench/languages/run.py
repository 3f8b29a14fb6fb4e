"""Times one client's put and get through each language, and prints a Markdown table.

Each driver takes STREAM STEPS ARRAYS NZ NY NX HALO SUBSCRIBES. In each step it puts ARRAYS float64
arrays from inside their halos, wipes them, opens the step, gets them back, releases it and checks
every value. With SUBSCRIBES of 1, its reader subscribes with a max_lag instead of being declared.
With 2, it is a worker too.
It prints one line a step: the seconds of the put, and of the open, get and release together.
"""

import argparse
import filecmp
import os
import statistics
import subprocess
import sys
import tempfile
import uuid
from collections import defaultdict
from collections.abc import Callable
from dataclasses import astuple, dataclass, replace
from functools import partial
from itertools import chain
from pathlib import Path
from time import perf_counter

import numpy as np

Times = list[tuple[float, float]]  # Seconds to put and to get, for each step.


@dataclass(frozen=True)
class Case:
    steps: int  # The first is warm-up.
    arrays: int
    nz: int
    ny: int
    nx: int
    halo: int
    subscribes: int = 0

    @property
    def array_bytes(self) -> int:
        return 8 * self.nz * self.ny * self.nx


CASES = {
    "1 GiB": Case(4, 1, 128, 1024, 1024, 0),
    "haloed": Case(4, 1, 512, 256, 256, 2),
    "400 small": Case(200, 400, 1, 32, 32, 0),
    "8 KiB": Case(1000, 1, 1, 32, 32, 0),
}
QUICK_CASES = {
    "haloed": Case(2, 3, 4, 16, 16, 2),
    "packed": Case(2, 3, 1, 32, 32, 0),
    "subscribed": Case(2, 1, 1, 32, 32, 0, 1),
    "worker": Case(2, 1, 1, 32, 32, 0, 2),
}


def run(*command: object) -> str:
    return subprocess.run(
        list(map(str, command)), check=True, stdout=subprocess.PIPE
    ).stdout.decode()


def time_driver(command: list[object], case: Case) -> Times:
    lines = run(*command, uuid.uuid4().hex, *astuple(case)).splitlines()
    return [(float(put), float(get)) for put, get in map(str.split, lines[1:])]


def time_command_line(case: Case) -> Times:
    """A file in memory for each array, and one command each way. Files have no halos."""
    if case.halo:
        return []
    step, size = (uuid.uuid4().hex, 0), case.array_bytes
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        files = [(Path(folder, f"{n}.in"), Path(folder, f"{n}.out")) for n in range(case.arrays)]
        for n, (source, _) in enumerate(files):
            np.arange(n * size // 8, (n + 1) * size // 8, dtype=np.float64).tofile(source)

        if case.subscribes:
            run("sluice", "subscribe", step[0], "consumers", "--max-lag", 1)
        started = perf_counter()
        ranks = ("--participants", 1, "--consumers", int(not case.subscribes))
        run("sluice", "declare", *step, "--bytes", size * case.arrays, *ranks)
        sources = [source for source, _ in files]
        run("sluice", "put", *step, "--participant", 0, "--offset", 0, *sources)
        put_done = perf_counter()
        parts = (("--offset", n * size, "-o", copy) for n, (_, copy) in enumerate(files))
        get = ("sluice", "get", *step, "--length", size, *chain(*parts))
        if case.subscribes == 2:
            run("sluice", "close", step[0])
            run("sluice", "work", step[0], "consumers", "--", *get, "--observe")
        else:
            run(*get, "--consumer", 0)
            run("sluice", "release", *step, "--consumer", 0)
        times = [(put_done - started, perf_counter() - put_done)]

        if not all(filecmp.cmp(source, copy, shallow=False) for source, copy in files):
            sys.exit("a file came back wrong")
    return times


def measure(cases: dict[str, Case], rounds: int) -> None:
    """Languages take turns, so that a change in the machine's load falls on all of them."""
    languages: dict[str, Callable[[Case], Times]] = {
        "C++": partial(time_driver, ["driver_cpp"]),
        "C": partial(time_driver, ["driver_c"]),
        "Fortran": partial(time_driver, ["driver_fortran"]),
        "Python": partial(time_driver, [sys.executable, Path(__file__).with_name("driver.py")]),
        "command": time_command_line,
    }
    print("| Case | Language | Put, MB/s | Of C++ | Get, MB/s | Of C++ |")
    print("|---|---|--:|--:|--:|--:|")
    for name, case in cases.items():
        samples: dict[str, Times] = defaultdict(list)
        for _ in range(rounds):
            for language, timer in languages.items():
                samples[language] += timer(case)
        rates = {
            language: median_rates(case, times) for language, times in samples.items() if times
        }
        for language, own in rates.items():
            cells = (f"{r:,.0f} | {r / cpp:.0%}" for r, cpp in zip(own, rates["C++"], strict=True))
            print(f"| {name} | {language} | {' | '.join(cells)} |", flush=True)


def median_rates(case: Case, times: Times) -> list[float]:
    megabytes = case.arrays * case.array_bytes / 1e6
    return [megabytes / statistics.median(seconds) for seconds in zip(*times, strict=True)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--case", choices=CASES, help="run only this one")
    parser.add_argument("--quick", action="store_true", help="tiny arrays, to check the drivers")
    parser.add_argument("--subscribed", action="store_true", help="time a subscriber and a worker")
    options = parser.parse_args()
    cases = {options.case: CASES[options.case]} if options.case else CASES
    if options.subscribed:
        cases = {
            name + suffix: replace(case, subscribes=kind)
            for name, case in cases.items()
            for kind, suffix in enumerate(("", ", subscribed", ", worker"))
        }

    build = options.build.resolve()
    os.environ["PATH"] = f"{build / 'bin'}:{os.environ['PATH']}"
    os.environ["PYTHONPATH"] = str(build / "python")
    with tempfile.TemporaryDirectory() as folder:
        os.environ["SLUICE_CLUSTER"] = f"{folder}/cluster.json"
        memory = "128MiB" if options.quick else "1GiB"
        run("sluice", "up", "--dir", folder, "--nodes", 5, "--memory", memory, "--flash", 0)
        try:
            measure(QUICK_CASES if options.quick else cases, options.rounds)
        finally:
            run("sluice", "down", "--dir", folder, "--discard")


if __name__ == "__main__":
    main()
