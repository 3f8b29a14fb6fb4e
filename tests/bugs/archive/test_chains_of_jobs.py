"""Drawn chains of jobs, rewinds, imports, restores and kills, all into the same two folders.

The oracle is the model's own list of what it has put. $SLUICE_ARCHIVE_SEED draws other chains.
"""

import os
import random
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
import xarray
from following import Archiver, DatedModel, opened, reducing

from lab import Lab, LocalCluster, wait_until
from lab.archives import archive
from lab.models import put
from lab.netcdf_files import convert, loaded

Action = Callable[[], None]

SEED = int(os.environ.get("SLUICE_ARCHIVE_SEED", "0"))
PERIOD = 4
MEANS = ["--group", "means", "--restart-points", 1000]


class Chain:
    def __init__(self, lab: Lab, seed: int) -> None:
        self.lab, self.draw = lab, random.Random(seed)
        self.cluster: LocalCluster = lab.up("--nodes", 3, name="job-0")
        self.model = DatedModel(self.cluster, consumers={"archive": 1, "means": 1})
        self.model.hours = 24 // PERIOD
        # The two give the same rows, though only the first knows a period's last step as such.
        self.period = "day" if seed % 2 else PERIOD
        self.model.has_bounds = seed % 4 == 1
        self.archivers: list[Archiver] = []
        self.exports: list[str] = []
        self.released: set[int] = set()  # By `time`, which names a step and its attempt.
        self.saved_to = 0  # Both folders are sure to have the surviving steps before this one.

    def end(self) -> int:
        return max(self.model.history, default=-1) + 1

    def start(self) -> None:
        self.archivers = self.archivers or [
            Archiver(self.lab, "--replace"),
            Archiver(self.lab, "--replace", *reducing(self.period), *MEANS, to="means"),
        ]

    def kill(self) -> None:
        while self.archivers:
            self.archivers.pop().kill()

    def put(self) -> None:
        self.model.put(*range(self.end(), self.end() + self.draw.randint(1, 5)))

    def catch_up(self) -> None:
        self.start()
        parts = [archiver.parts[0] for archiver in self.archivers]
        wait_until(
            lambda: not self.cluster.steps() or any(part.poll() is not None for part in parts),
            "the archives to release every step",
        )
        assert not self.cluster.steps(), self.archivers[0].said()
        self.model.check()
        self.model.check_more(opened())
        xarray.testing.assert_equal(xarray.open_dataset("out", engine="sluice"), opened())
        self.check_files("out")
        self.released |= {step + 1000 * attempt for step, attempt in self.model.history.items()}
        self.saved_to = self.end()

    def check_files(self, folder: str) -> None:
        """They are those of earlier runs, wherever the rows are still the same."""
        convert("--per", "day", folder=folder, to=f"{folder}.nc").must()
        files = [loaded(path) for path in sorted(Path().glob(f"{folder}_*.nc"))]
        store = opened(folder)
        for name in "step", "clock", "small":
            np.testing.assert_array_equal(
                np.concatenate([each[name] for each in files]), store[name]
            )
        for each in files:
            assert len(set(each.clock.dt.day.values)) == 1
            self.model.check_more(each)

    def restart(self, latest: int | None = None) -> None:
        checkpoint = max(0, (self.end() if latest is None else latest) - self.draw.randrange(6))
        print("  from step", checkpoint)
        self.model.restart(checkpoint)
        self.saved_to = min(self.saved_to, checkpoint)
        self.put()

    def restore(self) -> None:
        """The backup is older than the folders, and the hosts reboot with a step in memory."""
        self.kill()
        self.put()
        backup = f"backup-{self.model.attempt}"
        self.cluster.sluice("export", "--to", backup).must()
        self.cluster.sluice("subscribe", "s", "slow", "--from-oldest").must()
        self.put()
        self.start()
        client = self.model.client
        wait_until(
            lambda: all(len(step.lagging) == 1 for step in client.status().buffers),
            "the archives to release every step",
        )
        self.kill()
        self.cluster.reboot(0, 1, 2)
        restored = self.cluster.sluice("import", "--from", backup, "--restore", "--keep-open")
        assert restored.code == 0 or "the folder lacks" in restored.err, restored
        assert "Rewound" in restored.text
        self.cluster.sluice("unsubscribe", "s", "slow").must()
        self.model.client = self.cluster.connect()
        self.restart()
        self.start()
        for group, archiver in zip(["archive", "means"], self.archivers, strict=True):
            self.accept_loss(group, archiver)
        self.catch_up()

    def accept_loss(self, group: str, archiver: Archiver) -> None:
        def is_behind() -> bool:
            steps = self.model.client.status().buffers
            return any(each.name == group for step in steps for each in step.lagging)

        wait_until(lambda: archiver.parts[0].poll() is not None or not is_behind(), "its verdict")
        if archiver.parts[0].poll() is not None:
            archiver.finish(6)
            self.cluster.sluice("confirm", "s", "--group", group, "--consumer", 0).must()
            archiver.parts[0] = archiver.start(0)

    def next_job(self, job: int) -> None:
        self.kill()
        unarchived: list[Action] = [self.put, self.restart]
        for action in self.draw.choices(unarchived, k=self.draw.randrange(3)):
            action()
        if has_exported := self.draw.random() < 0.5:
            self.exports.append(f"saved-{job}")
            self.cluster.sluice("export", "--to", self.exports[-1]).must()
        self.cluster.kill()
        self.model.cluster = self.cluster = self.lab.up("--nodes", 3, name=f"job-{job}")
        self.model.client = self.cluster.connect()
        if self.draw.random() < 0.3:
            self.start()
        if imports := bool(self.exports) and self.draw.random() < 0.8:
            self.cluster.sluice("import", "--from", self.exports[-1], "--keep-open").must()
        else:
            self.exports.clear()  # No job imports what an earlier one has passed over.
        print(f"job {job}: {has_exported=}, {imports=}")
        if self.draw.random() < 0.3:
            self.start()
        self.restart(self.end() if has_exported and imports else self.saved_to)


@pytest.mark.parametrize("seed", range(4 * SEED, 4 * SEED + 4))
def test_chain_of_jobs_keeps_every_released_step(lab: Lab, seed: int) -> None:
    chain = Chain(lab, seed)
    chain.put()
    actions: list[Action] = [
        chain.put,
        chain.restart,
        chain.start,
        chain.kill,
        chain.catch_up,
        chain.restore,
    ]
    for job in range(1, 6):
        for action in chain.draw.choices(actions, [3, 3, 2, 2, 2, 1], k=4):
            print(action.__name__)
            action()
        chain.catch_up()
        chain.next_job(job)
    chain.catch_up()
    chain.model.writer.close()
    for archiver in chain.archivers:
        archiver.finish()

    chain.model.check_periods(chain.model.periods(PERIOD), "means")
    chain.model.check_more(opened("means"))
    xarray.testing.assert_equal(xarray.open_dataset("means", engine="sluice"), opened("means"))
    chain.check_files("means")
    stores = [Path("out"), *Path("out/.sluice/rewound").glob("[0-9]*")]
    assert chain.released <= {int(time) for store in stores for time in opened(store).time.values}


@pytest.mark.parametrize("seed", range(2 * SEED, 2 * SEED + 2))
def test_rewinds_among_living_clusters_remove_their_own_rows(lab: Lab, seed: int) -> None:
    """A rewind removes its own stream's rows, with all that follow them, and no others."""
    draw = random.Random(seed)
    clusters = [lab.up("--nodes", 3, name=f"site-{site}") for site in range(3)]
    written: list[set[int]] = [set() for _ in clusters]
    rows: list[int] = []  # By step, the cluster that it is from.
    for _ in range(12):
        site = draw.randrange(len(clusters))
        own = {step for step, origin in enumerate(rows) if origin == site}
        # It gives up the steps that another cluster's rewind has taken out of the folder.
        first = min({max(0, len(rows) - draw.randrange(5))} | (written[site] - own))
        clusters[site].sluice("rewind", "s", first).must()
        del rows[min((step for step in own if step >= first), default=len(rows)) :]
        steps = range(len(rows), len(rows) + draw.randrange(4))
        written[site] = {step for step in written[site] if step < first} | set(steps)
        with clusters[site].connect().writer("s") as model:
            put(model, *steps, plus=100 * site)
        rows += [site] * len(steps)
        archive(clusters[site], "--replace").must()
        got = opened().a.values[:, 0].tolist() if "a" in opened() else []
        assert got == [step + 100 * origin for step, origin in enumerate(rows)]
