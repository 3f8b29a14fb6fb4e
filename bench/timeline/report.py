"""Says where a run of `sluice bench` spent its time, from each machine's spans and samples."""

import argparse
import csv
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median

import numpy as np
from sample import CPU_STATES

PHASES = ("put", "get")
SHARES = ("program", "kernel", "tunnel", "stolen", "idle", "disk")
RATES = ("MB/s", "packets/s", "resent/s")


@dataclass
class Span:
    process: int
    name: str
    step: int | None
    began: float
    ended: float


class Machine:
    def __init__(self, folder: Path) -> None:
        self.name = folder.name
        names, *samples = csv.reader((folder / "samples.csv").read_text().split())
        samples = [row for row in samples if len(row) == len(names)]  # A kill may cut one short.
        self.samples = dict(zip(names, np.array(samples, dtype=float).T, strict=True))
        lines = [line for file in folder.glob("spans.csv") for line in file.read_text().split()]
        self.spans = [
            Span(int(process), name, int(step) if step else None, int(a) / 1e9, int(b) / 1e9)
            for process, name, step, a, b in csv.reader(lines)
        ]

    def calls(self, phase: str, step: int) -> list[Span]:
        return [span for span in self.spans if (span.name, span.step) == (phase, step)]

    def parts(self, calls: list[Span]) -> list[Span]:
        """The client's spans within those calls."""
        by_process = {call.process: call for call in calls}
        return [
            span
            for span in self.spans
            if span.step is None
            and (call := by_process.get(span.process))
            and call.began <= span.began <= call.ended
        ]

    def use(self, began: float, ended: float) -> dict[str, float]:
        def rise(*names: str) -> float:
            counter = sum(self.samples[name] for name in names)
            return float(np.ptp(np.interp([began, ended], self.samples["ns"] / 1e9, counter)))

        ended = max(ended, began + 1e-3)
        ticks, seconds = rise(*CPU_STATES), ended - began
        return {
            "program": rise("user", "nice") / ticks,
            "kernel": rise("system", "irq", "softirq") / ticks,
            "tunnel": rise("tunnel") / ticks,
            "stolen": rise("steal") / ticks,
            "idle": rise("idle", "iowait") / ticks,
            "disk": rise("disk_ms") / 1e3 / seconds,
            "MB/s": rise("bytes") / 1e6 / seconds,
            "packets/s": rise("packets") / seconds,
            "resent/s": rise("resent") / seconds,
        }


def row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def heading(*cells: str) -> None:
    print()
    row(*cells)
    row(*["---"] * len(cells))


def use_row(label: str, uses: list[dict[str, float]]) -> None:
    shares = (f"{mean(use[name] for use in uses):.0%}" for name in SHARES)
    row(label, *shares, *(f"{mean(use[name] for use in uses):,.0f}" for name in RATES))


def report(phase: str, machines: list[Machine], steps: Iterable[int]) -> None:
    uses: dict[str, list[dict[str, float]]] = defaultdict(list)
    lengths: dict[str, list[float]] = defaultdict(list)
    staging = [machine for machine in machines if not machine.spans]
    heading(f"{phase}: step", "Half done, s", "90%", "Last", "The last hosts, and when they began")
    for step in steps:
        calls = {machine: own for machine in machines if (own := machine.calls(phase, step))}
        starts = {machine: min(call.began for call in own) for machine, own in calls.items()}
        ends = {machine: max(call.ended for call in own) for machine, own in calls.items()}
        began, order = min(starts.values()), sorted(ends, key=ends.__getitem__)
        most = float(np.quantile(list(ends.values()), 0.9))
        times = (f"{end - began:.2f}" for end in (median(ends.values()), most, ends[order[-1]]))
        last = (f"{machine.name} at {starts[machine] - began:.2f}" for machine in order[:-4:-1])
        row(step, *times, ", ".join(last))
        for machine, own in calls.items():
            uses["Rank hosts, to 90%"].append(machine.use(began, min(most, ends[machine])))
            if ends[machine] > most:
                uses["The last tenth, after it"].append(machine.use(most, ends[machine]))
            for span in own + machine.parts(own):
                lengths[span.name].append(span.ended - span.began)
        for label, span_of_time in ("to 90%", (began, most)), ("after", (most, ends[order[-1]])):
            each = [machine.use(*span_of_time) for machine in staging]
            uses[f"Staging, {label}"] += each
            uses[f"The least idle of them, {label}"].append(min(each, key=lambda use: use["idle"]))
    heading("Machines", *SHARES, *RATES)
    for label, each in sorted(uses.items(), key=lambda entry: "after" in entry[0]):
        use_row(label, each)
    heading("Span", "Median, ms", "Slowest 1%, ms", "Share of the calls' time")
    for name, seconds in lengths.items():
        quantiles = (f"{1e3 * value:,.0f}" for value in np.quantile(seconds, [0.5, 0.99]))
        row(name, *quantiles, f"{sum(seconds) / sum(lengths[phase]):.0%}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("machines", type=Path, nargs="+", help="a folder for each machine")
    parser.add_argument("--first-step", type=int, default=1, help="earlier ones are left out")
    parser.add_argument("--last-step", type=int, help="and later ones")
    arguments = parser.parse_args()
    machines = [Machine(folder) for folder in arguments.machines]
    steps = (span.step or 0 for machine in machines for span in machine.spans)
    last = arguments.last_step or max(steps)
    for phase in PHASES:
        report(phase, machines, range(arguments.first_step, last + 1))


if __name__ == "__main__":
    main()
