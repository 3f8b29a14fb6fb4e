"""Draws step time and the leader's load against nodes and against ranks.

    python bench/plot_scale.py bench/results/scale.csv docs/images/scale.png

Each row of the CSV is one run of `headroom.json`, cut down to that many producers.
"""

import csv
import sys
from pathlib import Path

from matplotlib import pyplot as plt

Row = dict[str, float]

PANELS = (("nodes", "producers", 4096), ("producers", "nodes", 1000))
LOADS = {"leader_percent": "leader", "median_node_percent": "median node"}


def read_rows(path: Path) -> list[Row]:
    with path.open(newline="", encoding="utf-8-sig") as file:
        return [{key: float(value) for key, value in row.items()} for row in csv.DictReader(file)]


def draw(rows: list[Row], picture: Path) -> None:
    figure, grid = plt.subplots(2, 2, figsize=(9, 6), sharex="col", layout="constrained")
    for (time, load), (varied, fixed, value) in zip(grid.T, PANELS, strict=True):
        runs = sorted((row for row in rows if row[fixed] == value), key=lambda row: row[varied])
        sizes = [run[varied] for run in runs]
        time.loglog(sizes, [run["step_ms"] for run in runs], "o-")
        time.set(title=f"{value:,} {fixed}", ylabel="step time, ms", ylim=(10, 10_000))
        for column, label in LOADS.items():
            load.semilogx(sizes, [run[column] for run in runs], "o-", label=label)
        load.set(xlabel=varied, ylabel="control thread, % of a core", ylim=(0, 100))
        load.set_xticks(sizes, [f"{size:,.0f}" for size in sizes])
        load.minorticks_off()
        load.legend()
    figure.savefig(picture, dpi=100)


if __name__ == "__main__":
    draw(read_rows(Path(sys.argv[1])), Path(sys.argv[2]))
