"""A step that all its consumers have released is freed, so the model goes on (the brief).

The model puts each step to two streams. A rank is added to the analysis while the first is full.
The old rank releases its backlog, and waits for the next step of the second stream.
"""

from concurrent.futures import ThreadPoolExecutor

import sluice
from lab import Lab, declaration, error_of, expect, filled, wait_until

LIMIT = 3
STEPS = LIMIT + 2


def test_grown_group_deadlocks_two_streams(lab: Lab, trigger: bool) -> None:
    """In the control, the analysis opens the streams in the order in which the model puts them."""
    cluster = lab.up()
    client = cluster.connect()
    writers = [client.writer(stream, timeout=15) for stream in ("ocean", "ice")]
    released: list[tuple[int, int]] = []

    def run_model(numbers: range, ranks: int) -> None:
        for number in numbers:
            for writer in writers:
                layout = declaration(4, consumers={"g": ranks}, queue_limit=LIMIT)
                writer.put(number, filled(4), layout)

    def analyse(rank: int, numbers: range) -> None:
        for number in numbers:
            for step in [reader.open(number) for reader in readers[rank]]:
                step.release()
            released.append((rank, number))

    order = ("ice", "ocean") if trigger else ("ocean", "ice")

    def readers_of(rank: int, ranks: int) -> list[sluice.Reader]:
        own = cluster.connect()
        return [own.reader(stream, "g", rank, ranks=ranks, timeout=20) for stream in order]

    readers = [readers_of(0, 1), readers_of(1, 2)]
    run_model(range(LIMIT), 1)
    # The old rank is at work on step 0 as the model comes to the larger group.
    begun = [reader.open(0) for reader in readers[0]]
    client.declare("ice", LIMIT, declaration(4, consumers={"g": 2}, queue_limit=LIMIT))
    with ThreadPoolExecutor() as pool:
        model = pool.submit(run_model, range(LIMIT, STEPS), 2)
        wait_until(lambda: LIMIT in cluster.steps("ocean"), "the larger group's declaration")
        for step in begun:
            step.unpin()
        readers[0] = readers_of(0, 2)
        old = pool.submit(analyse, 0, range(STEPS))
        wait_until(lambda: (0, LIMIT - 1) in released, "the old rank's backlog")
        added = pool.submit(analyse, 1, range(STEPS))
        wait_until(lambda: (1, LIMIT - 1) in released, "the added rank's backlog")
        refusal = error_of(model.result)
        expect(refusal is None, f"all have released steps 0 to 2, but the model gets {refusal!r}")
        old.result()
        added.result()
