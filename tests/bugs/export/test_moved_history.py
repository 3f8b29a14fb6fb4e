"""To its readers and writers, a stream that was moved behaves as it would have where it was."""

import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from moves import moved

import sluice
from lab import PATIENCE, Cluster, Lab, declaration, expect, filled
from sluice import errors

SEEDS = range(24)
CALLS = 40
GROUPS = {"hourly": 2, "daily": 1}
CONSUMERS = [(group, rank) for group, ranks in GROUPS.items() for rank in range(ranks)]


class History:
    """Random calls on one stream. Each is made by a new handle, as by a program that restarts."""

    def __init__(self, seed: int) -> None:
        self.stream = f"s{seed}"
        self.random = random.Random(seed)
        self.calls_before_move = self.random.randrange(5, CALLS - 10)
        self.answers: list[tuple[str, object]] = []
        self.end = 0

    def run(self, cluster: Cluster, until: int) -> None:
        calls = [self.put] * 5 + [self.read] * 8 + [self.open] * 3 + [self.rewind] * 2
        calls += [self.repeat, self.observe, self.abort, self.retire, self.close, self.give_up]
        with cluster.connect() as self.client:
            while len(self.answers) < until:
                call = self.random.choice(calls)
                self.answers.append((call.__name__, self.answer(call)))

    @staticmethod
    def answer(call: Callable[[], object]) -> object:
        try:
            return call()
        except sluice.SluiceError as error:
            return type(error).__name__, error.step

    @staticmethod
    def soon(reader: sluice.Reader, call: Callable[[], sluice.Step]) -> sluice.Step:
        """Takes `not_yet` for an answer, but not a cluster that is slow."""
        while True:
            reader.timeout = 0.1
            try:
                return call()
            except errors.UnavailableError:
                pass
            except (errors.RewoundError, errors.IncompleteError) as error:
                reader.timeout = PATIENCE
                reader.confirm()
                if isinstance(error, errors.IncompleteError) and error.step is not None:
                    reader.release(error.step)
                raise

    def look(self, step: sluice.Step) -> object:
        return step.number, step.attempt, step.declaration

    def some_step(self) -> int:
        return self.random.randrange(max(self.end - 5, 0), self.end + 1)

    def new_step(self) -> int:
        self.end += self.random.choice([1, 1, 1, 2])
        return self.end - 1

    def put(self) -> None:
        step, ranks = self.new_step(), self.random.choice([1, 2])
        layout = declaration(
            ranks,
            participants=ranks,
            consumers=self.random.choice([GROUPS, {"hourly": 2}]),
            keep_newest=self.random.random() < 0.3,
            fill_timeout=self.random.choice([300, 400]),
        )
        for rank in range(ranks):
            writer = self.client.writer(self.stream, rank)
            writer.put(step, filled(1, step), layout, start=(rank,))
            writer.detach()

    def give_up(self) -> object:
        step = self.new_step()
        layout = declaration(1, consumers={"hourly": 2}, fill_timeout=0.01)
        self.client.declare(self.stream, step, layout)
        reader = self.client.reader(self.stream, "hourly", 0, timeout=PATIENCE)
        try:
            self.client.observer(self.stream, timeout=PATIENCE).open(step)
        except errors.IncompleteError:
            self.answer(lambda: reader.release(step))
        if any(b.stream == self.stream and b.step == step for b in self.client.status().buffers):
            self.client.abort(self.stream, step)  # No unfinished step is moved.
        return step

    def repeat(self) -> object:
        """Tells the numbers that are used from those that are free."""
        step = self.some_step()
        try:
            self.client.declare(self.stream, step, declaration(9))
        except (errors.ConflictError, errors.AlreadyFreedError):
            return "used"  # Which of the two depends on whether the freed step is remembered.
        self.client.abort(self.stream, step)
        return "free"

    def read(self) -> object:
        reader = self.client.reader(self.stream, *self.random.choice(CONSUMERS))
        releases = self.random.random() < 0.8
        seen = self.look(step := self.soon(reader, reader.next))
        reader.timeout = PATIENCE
        with_data = self.client.observer(self.stream).open(step.number)["a"][:].tolist()
        if releases:
            reader.release(step.number)
        return seen, with_data

    def open(self) -> object:
        reader = self.client.reader(self.stream, *self.random.choice(CONSUMERS))
        step = self.some_step()
        return self.look(self.soon(reader, lambda: reader.open(step)))

    def observe(self) -> object:
        return self.client.observer(self.stream).steps()

    def rewind(self) -> None:
        self.end = self.some_step()
        self.client.rewind(self.stream, self.end)

    def abort(self) -> None:
        self.client.abort(self.stream, self.some_step())

    def retire(self) -> None:
        self.client.retire(self.stream, *self.random.choice(CONSUMERS))

    def close(self) -> None:
        self.client.close_stream(self.stream)


def test_a_move_changes_no_answer(lab: Lab) -> None:
    """Each history runs twice, once with an export and an import at a random point."""

    def run(histories: list[History], cluster: Cluster, *, to_the_end: bool) -> None:
        with ThreadPoolExecutor(8) as pool:
            ends = [CALLS if to_the_end else one.calls_before_move for one in histories]
            list(pool.map(History.run, histories, [cluster] * len(histories), ends))

    stayed, went = ([History(seed) for seed in SEEDS] for _ in range(2))
    home, first = lab.up(name="home"), lab.up(name="first")
    run(stayed, home, to_the_end=False)
    run(stayed, home, to_the_end=True)
    run(went, first, to_the_end=False)
    run(went, moved(lab, first, "--nodes", 4), to_the_end=True)
    for one, other in zip(stayed, went, strict=True):
        for call, (usual, answer) in enumerate(zip(one.answers, other.answers, strict=True)):
            where = f"call {call} of {one.stream}, moved before {one.calls_before_move}"
            expect(answer == usual, f"{where}: {answer}, not {usual}")
