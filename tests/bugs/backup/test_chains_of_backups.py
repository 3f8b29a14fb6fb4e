"""Drawn chains of jobs that move and restore a stream, with each command killed somewhere.

The oracle is the model's own list of what stands. Each consumer discards what it is told to, and
must end with just that, or have been told of a loss. $SLUICE_BACKUP_SEED draws other chains.
"""

import os
import random
import re
import shutil
from collections.abc import Callable
from itertools import count

import numpy as np
import pytest

from lab import SLUICE, Lab, Outcome, declaration, run
from sluice import Reader
from sluice.errors import DataLostError, EndOfStreamError, RewoundError

SEED = int(os.environ.get("SLUICE_BACKUP_SEED", "0"))
EVERY = {"g": 1, "plots": 2}  # The first is declared, and the second subscribes.


class Chain:
    def __init__(self, lab: Lab, seed: int) -> None:
        self.lab, self.draw = lab, random.Random(seed)
        self.job = 0
        self.cluster = lab.up(name="job-0")
        self.values = count(1)
        self.stands: dict[int, int] = {}
        self.end = 0
        self.results: dict[str, dict[int, int]] = {group: {} for group in EVERY}
        self.subscribe()

    @property
    def folder(self) -> str:
        return f"saved-{self.job}"

    def attempt(self, *words: object) -> Outcome:
        """Runs the command to its end, often after a try that is killed at a drawn call."""
        while self.draw.random() < 0.5:
            calls = self.draw.choice(["sendmsg,sendto,writev", "rename,renameat,fsync,unlinkat"])
            kill = f"inject={calls}:signal=KILL:when={self.draw.randint(1, 25)}"
            where = () if words[0] == "prune" else ("--cluster", self.cluster.folder)
            run(
                "strace", "-fo", "trace", "-e", f"trace={calls}", "-e", kill, SLUICE, *words, *where
            )
        return self.cluster.sluice(*words)

    def finish(self, *words: object) -> None:
        self.attempt(*words).must()

    def subscribe(self) -> None:
        self.cluster.sluice("subscribe", "s", "plots", "--every", EVERY["plots"]).must()

    def put(self) -> None:
        with self.cluster.connect() as client:
            writer = client.writer("s")
            for step in range(self.end, self.end + self.draw.randint(1, 4)):
                self.stands[step], self.end = next(self.values), step + 1
                value = np.array([self.stands[step]], "<u8").view("u1")
                writer.put(step, {"a": value}, declaration(8))
            writer.detach()
        print("  stands", self.stands)

    def due(self, group: str) -> dict[int, int]:
        return {step: value for step, value in self.stands.items() if step % EVERY[group] == 0}

    def read(self, group: str, most: int | None) -> None:
        with self.cluster.connect() as client:
            self.read_with(client.reader("s", group), group, most)

    def discard(self, group: str, first: int) -> None:
        for number in [number for number in self.results[group] if number >= first]:
            del self.results[group][number]

    def read_with(self, reader: Reader, group: str, most: int | None) -> None:
        results = self.results[group]
        for _ in count() if most is None else range(most):
            if most is not None and results == self.due(group):
                break
            try:
                step = reader.next()
            except RewoundError as news:
                self.discard(group, news.step or 0)
                continue
            except EndOfStreamError:
                break
            assert step.number not in results, f"{group} got step {step.number} twice"
            results[step.number] = int(step["a"][...].view("<u8")[0])
            step.release()
        print(" ", group, results)

    def consume(self) -> None:
        self.read(self.draw.choice(list(EVERY)), self.draw.randint(1, 5))

    def abort(self) -> None:
        self.put()
        with self.cluster.connect() as client:
            client.abort("s", self.end - 1)
        del self.stands[self.end - 1]

    def restart(self, checkpoint: int | None = None) -> None:
        self.end = max(0, self.end - self.draw.randrange(6)) if checkpoint is None else checkpoint
        self.cluster.sluice("rewind", "s", self.end).must()
        self.stands = {step: value for step, value in self.stands.items() if step < self.end}
        self.put()

    def export(self) -> None:
        self.finish("export", "--to", self.folder)

    def prune(self) -> None:
        self.export()
        self.finish("prune", "--from", self.folder)

    def forget(self) -> None:
        self.finish("forget")

    def restore(self) -> None:
        self.put()
        self.export()
        if self.draw.random() < 0.5:
            self.read("plots", 5)
        self.cluster.sluice("quota", "none", "--memory", f"{next(self.values)}GiB").must()  # Syncs.
        self.cluster.reboot()
        self.cluster.await_protected()
        words = ["import", "--from", self.folder, "--restore"]
        done = self.attempt(*words)
        if lacks := re.search(r"lacks its step (\d+), which has been freed", done.err):
            assert "Rewound" not in done.text
            self.restore_with_gaps(words, int(lacks[1]))
        else:
            done.must()

    def restore_with_gaps(self, words: list[str], first_gap: int) -> None:
        """A step was freed out of turn, before this folder was written."""
        assert self.attempt(*words, "--skip-gaps").code in (0, 6)
        self.close()
        with pytest.raises(DataLostError) as told:
            self.read("g", None)
        assert told.value.step == first_gap
        self.restart(first_gap)

    def close(self) -> None:
        with self.cluster.connect() as client:
            client.close_stream("s")

    def next_job(self) -> None:
        if self.draw.random() < 0.5:
            self.put()  # After a restore, only that shows that no later step was lost.
            self.close()
        self.export()
        self.cluster.kill()
        saved = self.folder
        self.job += 1
        self.cluster = self.lab.up(name=f"job-{self.job}")
        if self.draw.random() < 0.5:
            self.subscribe()
        self.finish("import", "--from", saved, "--keep-open")
        if self.draw.random() < 0.5:
            self.consume()
            self.finish("import", "--from", saved, "--keep-open")


@pytest.mark.parametrize("seed", range(4 * SEED, 4 * SEED + 4))
def test_consumers_end_with_the_steps_that_stand(lab: Lab, seed: int) -> None:
    chain = Chain(lab, seed)
    chain.put()
    weights: dict[Callable[[], None], int] = {
        chain.put: 4,
        chain.consume: 6,
        chain.abort: 1,
        chain.restart: 3,
        chain.export: 2,
        chain.prune: 1,
        chain.forget: 1,
        chain.restore: 2,
        chain.next_job: 2,
    }
    for action in chain.draw.choices(list(weights), list(weights.values()), k=30):
        print(action.__name__)
        action()
    chain.put()
    chain.close()

    for group in EVERY:
        chain.read(group, None)
        assert chain.results[group] == chain.due(group)


class ChainWithLoss(Chain):
    """Its commands may exit with 6, and its consumers read on only at the end."""

    def finish(self, *words: object) -> None:
        done = self.attempt(*words)
        print(" ", done.code, done.err)
        assert done.code in (0, 6), done

    def reboot(self) -> None:
        self.cluster.sluice("quota", "none", "--memory", f"{next(self.values)}GiB").must()  # Syncs.
        self.cluster.reboot()
        self.cluster.await_protected()

    def bring_back(self) -> None:
        self.reboot()
        self.finish("import", "--from", self.folder, "--restore", "--skip-gaps")

    def move(self) -> None:
        self.cluster.kill()
        saved = self.folder
        self.job += 1
        self.cluster = self.lab.up(name=f"job-{self.job}")
        options = self.draw.choice([(), ("--keep-open",)])
        self.finish("import", "--from", saved, "--skip-gaps", *options)

    def lose_last_steps(self) -> None:
        self.export()
        self.put()
        self.bring_back()

    def lose_step_freed_out_of_turn(self) -> None:
        self.read("g", 100)
        self.export()
        self.bring_back()

    def lose_saved_step(self) -> None:
        self.export()
        shutil.rmtree(f"{self.folder}/s/{self.draw.choice(self.cluster.steps())}")
        self.move()

    def lose_releases(self) -> None:
        self.export()
        self.read("plots", 100)
        self.reboot()
        self.export()
        self.move()
        self.cluster.sluice("rewind", "s", self.end).must()

    def restore(self) -> None:
        self.export()
        self.bring_back()

    def next_job(self) -> None:
        self.export()
        self.move()

    def next_job_after_reboot(self) -> None:
        self.export()
        self.reboot()
        self.next_job()
        self.cluster.sluice("rewind", "s", self.end).must()

    def go_on(self) -> None:
        self.restart(self.end)

    def check(self, group: str) -> None:
        told = self.end
        with self.cluster.connect() as client:
            reader = client.reader("s", group)
            while True:
                try:
                    self.read_with(reader, group, None)
                    break
                except DataLostError as news:
                    print(" ", group, news)
                    told = min(told, news.step or 0)
                    self.discard(group, news.step or 0)
        results, due = self.results[group], self.due(group)
        assert results.items() <= due.items()
        assert all(step >= told for step in due.keys() - results.keys()), f"{group} was not told"


@pytest.mark.parametrize("seed", range(8 * SEED, 8 * SEED + 8))
def test_consumers_hear_of_each_step_that_they_lack(lab: Lab, seed: int) -> None:
    chain = ChainWithLoss(lab, seed)
    losses = [
        chain.lose_last_steps,
        chain.lose_step_freed_out_of_turn,
        chain.lose_saved_step,
        chain.lose_releases,
    ]
    for action in (chain.put, chain.consume, chain.put, chain.put, chain.put, losses[seed % 4]):
        print(action.__name__)
        action()
    later = [chain.restore, chain.next_job, chain.next_job_after_reboot, chain.close, chain.go_on]
    for action in chain.draw.choices(later, [3, 3, 1, 2, 2], k=chain.draw.randint(2, 5)):
        held = set(chain.cluster.steps())
        print(action.__name__, held)
        action()
        assert held <= set(chain.cluster.steps())
    chain.close()

    for group in EVERY:
        chain.check(group)
    assert not chain.cluster.steps()
