#!/usr/bin/env python3
"""Runs Sluice and its peers alternately on the same jobs, and draws the comparison.

Drawing needs matplotlib, which the peers' environment has (see peers/README.md).
"""

import argparse
import json
import math
import os
import platform
import statistics
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
WORKLOADS = ["bulk", "many", "tiny"]
PACED_WORKLOADS = ["bulk", "many"]
PEERS = ["valkey-replica", "sst", "valkey", "bp5"]
CAPACITY, PACE = "capacity", "pace"
UNITS = {CAPACITY: "steps a second", PACE: "p99 stall, ms"}


@dataclass(frozen=True)
class Trial:
    """One system, at one setting, on one job."""

    workload: str
    test: str
    system: str
    shards: int | None = None


@dataclass(frozen=True)
class Run:
    trial: Trial
    result: dict[str, Any]

    def figure(self) -> float:
        capacity = self.trial.test == CAPACITY
        return float(self.result["steps_per_s"] if capacity else self.result["stall_ms"]["p99"])


def plan(options: argparse.Namespace) -> Iterator[Trial]:
    """The trials of one round."""
    for test in options.tests:
        for workload in options.workloads:
            if test == PACE and workload not in PACED_WORKLOADS:
                continue
            yield Trial(workload, test, "sluice")
            if test == PACE:
                yield Trial(workload, test, "sluice-async")
            if options.baseline:
                yield Trial(workload, test, "sluice-baseline")
            for peer in options.peers:
                for shards in options.shards if peer.startswith("valkey") else [None]:
                    yield Trial(workload, test, peer, shards)


def command_for(trial: Trial, options: argparse.Namespace) -> list[str]:
    path = HERE / "workloads" / f"{trial.workload}.json"
    workload = json.loads(path.read_text())
    compute_ms = options.compute_ms if trial.test == PACE else 0
    words: list[object]
    if trial.system in PEERS:
        producers = math.prod(workload["producers"]["grid"])
        consumers = math.prod(workload["consumers"][0]["grid"])
        slice_bytes = 8 * math.prod(workload["arrays"][0]["shape"]) // producers
        words = ["env", f"SHARDS={trial.shards}"] if trial.shards else []
        words += [HERE / "peers" / "run.sh", trial.system, producers, consumers, slice_bytes]
        words += [workload["steps"], compute_ms]
    else:
        program = options.baseline if trial.system == "sluice-baseline" else options.sluice
        words = [
            "env",
            "SLUICE_PACKING=off",
            program,
            "bench",
            path,
            "--json",
            "--ranks-per-process",
            1,
        ]
        words += ["--compute-ms", compute_ms]
        words += ["--no-barrier"] if (trial.test, trial.system) == (CAPACITY, "sluice") else []
        words += ["--values", "ramps"] if program is options.sluice else []  # As the peers' are.
        words += ["--async"] if trial.system == "sluice-async" else []
    return [str(word) for word in words]


def measure(trial: Trial, options: argparse.Namespace) -> Run:
    """A run that fails is kept too, unverified and with what it printed."""
    done = subprocess.run(command_for(trial, options), capture_output=True, text=True, check=False)
    if done.returncode != 0:
        return Run(trial, {"verified": False, "error": done.stderr.strip()[:2000]})
    result = json.loads(done.stdout.splitlines()[-1])
    result.pop("per_step", None)
    return Run(trial, result)


def label(trial: Trial) -> str:
    return f"{trial.system}, {trial.shards} shards" if trial.shards else trial.system


def standings(runs: list[Run]) -> dict[tuple[str, str], dict[Trial, list[float]]]:
    """For each test and workload, every system's figures at the setting with its best median."""
    figures: dict[Trial, list[float]] = {}
    for run in runs:
        if run.result["verified"]:
            figures.setdefault(run.trial, []).append(run.figure())
    table: dict[tuple[str, str], dict[Trial, list[float]]] = {}
    for trial, values in figures.items():
        job = (trial.test, trial.workload)
        settings = [t for t in figures if (t.test, t.workload, t.system) == (*job, trial.system)]
        best = max if trial.test == CAPACITY else min
        if trial == best(settings, key=lambda setting: statistics.median(figures[setting])):
            table.setdefault(job, {})[trial] = values
    return table


def tabulate(runs: list[Run]) -> str:
    lines = [
        "| Workload | Measure | System | Median | Every run | Sluice / this | Async / this |",
        "|---|---|---|---|---|---|---|",
    ]
    for (test, workload), systems in standings(runs).items():
        ours = [systems.get(Trial(workload, test, name)) for name in ("sluice", "sluice-async")]
        for trial, values in systems.items():
            median = statistics.median(values)
            ratios = [f"{statistics.median(own) / median:.2f}x" if own else "" for own in ours]
            every = ", ".join(f"{value:.4g}" for value in values)
            cells = [workload, UNITS[test], label(trial), f"{median:.4g}", every, *ratios]
            lines.append(f"| {' | '.join(cells)} |")
    return "\n".join(lines) + "\n"


def draw(runs: list[Run], path: Path) -> None:
    """A panel for each job: bars are medians, and dots are runs."""
    from matplotlib.figure import Figure

    table = standings(runs)
    tests = list(dict.fromkeys(test for test, _ in table))
    workloads = list(dict.fromkeys(workload for _, workload in table))
    figure = Figure(figsize=(4.6 * len(workloads), 2.5 * len(tests)), layout="constrained")
    grid = figure.add_gridspec(len(tests), len(workloads))
    for (test, workload), systems in table.items():
        axes = figure.add_subplot(grid[tests.index(test), workloads.index(workload)])
        for row, (trial, values) in enumerate(systems.items()):
            median = statistics.median(values)
            axes.barh(
                row, median, height=0.6, color="#b4b9c0" if trial.system in PEERS else "#2878b5"
            )
            axes.plot(values, [row] * len(values), "o", color="#222222", markersize=3)
            axes.text(max(values), row, f"  {median:.4g}", verticalalignment="center")
        axes.set_yticks(range(len(systems)), [label(t).replace(", ", "\n") for t in systems])
        axes.invert_yaxis()
        axes.margins(x=0.22)
        axes.set_title(workload if test == CAPACITY else f"{workload}, at a model's pace")
        axes.set_xlabel(f"{UNITS[test]} ({'more' if test == CAPACITY else 'less'} is better)")
        axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(path, dpi=130)


def describe_setting(options: argparse.Namespace) -> dict[str, Any]:
    cpu_lines = Path("/proc/cpuinfo").read_text().splitlines()
    git = ["git", "-C", str(HERE), "describe", "--always", "--dirty", "--exclude=*"]
    return {
        "cpu": next((line.split(": ")[1] for line in cpu_lines if "model name" in line), None),
        "cores": len(os.sched_getaffinity(0)),
        "kernel": platform.release(),
        "load_before": os.getloadavg()[0],
        "commit": subprocess.run(git, capture_output=True, text=True, check=False).stdout.strip(),
        "compute_ms": options.compute_ms,
    }


def run_all(options: argparse.Namespace, record: Path) -> list[Run]:
    """Rewrites `record` after each run, so that an interrupted comparison leaves what it had."""
    setting = describe_setting(options)
    runs: list[Run] = []
    for round_number in range(1, options.rounds + 1):
        for trial in plan(options):
            run = measure(trial, options)
            runs.append(run)
            outcome = run.result.get("error") or f"{run.figure():.4g} {UNITS[trial.test]}"
            print(f"round {round_number}, {trial.workload}, {label(trial)}: {outcome}", flush=True)
            document = {"setting": setting, "runs": [asdict(run) for run in runs]}
            record.write_text(json.dumps(document, indent=1) + "\n")
    return runs


def parse_options() -> argparse.Namespace:
    build = HERE.parent / "build"
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--sluice", type=Path, default=build / "bin" / "sluice", help="the program to time")
    add("--baseline", type=Path, help="another build of it, to time as well")
    add("--out", type=Path, default=build / "comparison", help="the folder for the results")
    add("--rounds", type=int, default=3, help="runs of each system on each job")
    add("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS, help="the jobs")
    add("--tests", nargs="+", choices=list(UNITS), default=list(UNITS), help="what to measure")
    add("--peers", nargs="*", choices=PEERS, default=PEERS[:2], help="the other systems")
    add("--shards", nargs="+", type=int, default=[8, 16], help="Valkey's; the best one counts")
    add("--compute-ms", type=int, default=1000, help="a step's compute time at a model's pace")
    add("--redraw", action="store_true", help="run nothing, and use the runs in --out")
    options = parser.parse_args()
    if options.rounds < 3:
        parser.error("a median needs at least 3 rounds")
    for program in [] if options.redraw else [options.sluice, options.baseline]:
        if program and not program.is_file():
            parser.error(f"there is no program {program}")
    return options


def main() -> int:
    options = parse_options()
    options.out.mkdir(parents=True, exist_ok=True)
    record = options.out / "runs.json"
    if options.redraw:
        saved = json.loads(record.read_text())["runs"]
        runs = [Run(Trial(**run["trial"]), run["result"]) for run in saved]
    else:
        runs = run_all(options, record)
    table = tabulate(runs)
    print(table)
    (options.out / "comparison.md").write_text(table)
    failed = sum(not run.result["verified"] for run in runs)
    if failed < len(runs):
        draw(runs, options.out / "comparison.png")
    print(f"{len(runs)} runs, of which {failed} failed. The results are in {options.out}")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
