"""Times arrays put against index lists beside the same bytes in blocks, through each language.

Every rank is a process. Writers fill and put each step; readers get, release and check every
value. The table gives steps a second from the end of the warm-up, as the median of the rounds.
"""

import argparse
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import uuid
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import e3sm
from cases import Case, Field, dealt, from_workload

HERE = Path(__file__).parent
LANGUAGES = ("cpp", "c", "fortran", "python")


def random_case(cells: int, copies: int, steps: int, *, repartition: bool = False) -> Case:
    field = Field((1, 1, cells), 2, dealt(cells, 16), copies=copies)
    return Case([field], steps, readers=4, repartition=repartition)


def quick_case() -> Case:
    land = [own[:9] for own in dealt(60, 3)]
    fields = [
        Field((1, 50, 4), 1, dealt(50, 3, run=3), element_bytes=8, every=2),
        Field((2, 6, 10), 1, land, copies=3, axes=2),
    ]
    return Case(fields, 10, readers=2, level_readers=2)


def known_cases(maps: Path | None) -> dict[str, Callable[[], Case]]:
    cases: dict[str, Callable[[], Case]] = {
        "mesh": partial(from_workload, HERE.parent / "workloads/mesh.json", 66),
        "random-small": partial(random_case, 163_842, 1, 1000),
        "random-large": partial(random_case, 2_621_442, 10, 30),
        "repartition": partial(random_case, 2_621_442, 10, 30, repartition=True),
    }
    for letter, steps in {"f": 150, "g": 300, "i": 100}.items() if maps else ():
        cases[f"e3sm-{letter}"] = partial(e3sm.case, maps, letter, steps, flat=False)
        cases[f"e3sm-{letter}-flat"] = partial(e3sm.case, maps, letter, steps, flat=True)
    return cases


def time_ranks(driver: list[str], case: Case, files: list[Path]) -> float:
    """Steps a second."""
    stream = uuid.uuid4().hex
    env = os.environ | {"SLUICE_RUN": stream}
    with ExitStack() as running:
        ranks = []
        for file in files:
            ranks.append(subprocess.Popen([*driver, stream, file], stdout=subprocess.PIPE, env=env))
            running.enter_context(ranks[-1])
            running.callback(ranks[-1].kill)
        printed = []
        for rank in ranks:
            printed.append(rank.communicate()[0])
            if rank.returncode:
                sys.exit("a rank failed")
    by_reader = [map(float, lines.split()) for lines in printed if lines]
    ended: list[float] = [max(times) for times in zip(*by_reader, strict=True)]
    # The last steps meet writers that are exiting. Whole periods are timed.
    first = case.period + 1
    last = first + (case.steps - 3 - first) // case.period * case.period
    return (last - first) / (ended[last] - ended[first])


def measure(name: str, case: Case, drivers: dict[str, list[str]], rounds: int) -> None:
    """Lists and blocks take turns, so that a change in the machine's load falls on both."""
    with tempfile.TemporaryDirectory() as folder:
        ways = (
            case.write_ranks(Path(folder, "a")),
            case.in_blocks().write_ranks(Path(folder, "b")),
        )
        for language, driver in drivers.items():
            rates = [[time_ranks(driver, case, files) for files in ways] for _ in range(rounds)]
            lists, blocks = (statistics.median(each[way] for each in rates) for way in (0, 1))
            cells = (
                f"{case.step_bytes / 1e6:.1f} | {lists:.1f} | {blocks:.1f} | {lists / blocks:.0%}"
            )
            print(f"| {name} | {language} | {cells} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--e3sm", type=Path, help="the datasets folder of E3SM-IO")
    parser.add_argument("--case", action="append", help="run only these; `quick` is a tiny one")
    parser.add_argument("--language", action="append", choices=LANGUAGES, help="use only these")
    options = parser.parse_args()
    cases = known_cases(options.e3sm)
    names = options.case or list(cases)
    cases["quick"] = quick_case
    if unknown := set(names) - set(cases):
        parser.error(f"no case {sorted(unknown)} among {list(cases)}; E3SM's need --e3sm")

    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is taken down.
    build = options.build.resolve()
    python = [sys.executable, str(HERE / "mesh_driver.py"), str(build / "lib/libmesh_rank.so")]
    drivers = {
        language: python if language == "python" else [str(build / f"bin/mesh_driver_{language}")]
        for language in options.language or LANGUAGES
    }
    os.environ |= {"PYTHONPATH": str(build / "python"), "OPENBLAS_NUM_THREADS": "1"}
    with tempfile.TemporaryDirectory() as folder:
        os.environ["SLUICE_CLUSTER"] = f"{folder}/cluster.json"
        sluice = partial(subprocess.run, check=True, stdout=subprocess.DEVNULL)
        memory = "64MiB" if names == ["quick"] else "512MiB"
        sizes = ("--nodes", "6", "--memory", memory, "--flash", "0")
        sluice([build / "bin/sluice", "up", "--dir", folder, *sizes])
        try:
            print("| Case | Language | MB a step | Lists, steps/s | Blocks, steps/s | Share |")
            print("|---|---|--:|--:|--:|--:|")
            for name in names:
                measure(name, cases[name](), drivers, options.rounds)
        finally:
            sluice([build / "bin/sluice", "down", "--dir", folder, "--discard"])


if __name__ == "__main__":
    main()
