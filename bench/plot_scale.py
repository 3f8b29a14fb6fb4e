"""Draws step time and a node's ledger against nodes and against ranks, for each build.

    python bench/plot_scale.py bench/results/scale.csv journal/figures-of-0.2.0.png

Each row of the CSV is one run of `headroom.json`, cut down to that many producers.
"""

import csv
import sys
from pathlib import Path

from matplotlib import pyplot as plt

Row = dict[str, str]

PANELS = (("nodes", "producers", 32768), ("producers", "nodes", 1000))
FIGURES = {"step_ms": ("a step, ms", (100, 10_000)), "ledger_mib": ("ledger a node, MiB", (1, 200))}


def read_rows(path: Path) -> list[Row]:
    with path.open(newline="", encoding="utf-8-sig") as file:
        return list(csv.DictReader(file))


def draw(rows: list[Row], picture: Path) -> None:
    figure, grid = plt.subplots(2, 2, figsize=(9, 6), sharex="col", layout="constrained")
    for panels, (varied, fixed, value) in zip(grid.T, PANELS, strict=True):
        runs = [row for row in rows if int(row[fixed]) == value]
        sizes = sorted({int(run[varied]) for run in runs})
        for panel, (column, (label, limits)) in zip(panels, FIGURES.items(), strict=True):
            for build in dict.fromkeys(run["build"] for run in runs):
                points = [(int(r[varied]), float(r[column])) for r in runs if r["build"] == build]
                panel.loglog(*zip(*sorted(points), strict=True), "o-", label=build)
            panel.set(ylabel=label, ylim=limits)
            panel.set_xticks(sizes, [f"{size:,}" for size in sizes])
            panel.minorticks_off()
            panel.legend()
        panels[0].set(title=f"{value:,} {fixed}")
        panels[1].set(xlabel=varied)
    figure.savefig(picture, dpi=100)


if __name__ == "__main__":
    draw(read_rows(Path(sys.argv[1])), Path(sys.argv[2]))
