"""A model stalls when its analysis is two steps behind, in a cluster that is nine tenths empty.

Promise: analysis that falls three steps behind does not stall the workflow.
Trigger: no flash, no fault and nothing declared. The model opens the writers of all its outputs at
its start, and twenty of them have had no step yet. Or two other streams each began with one large
step, such as a grid, which was read and freed, and have gone on with tiny ones. With flash it
goes on, but every step of its backlog waits for a spill.
Cause: `Sums::LeftBy` in src/core/windows/grants.h has a backlog leave one of its own steps for each
stream of unknown size, and the sum of all streams' largest steps ever. Neither is bounded or lapses
while the writers live, so together they can exceed the cluster.
"""

from functools import partial

from lab import KIB, MIB, Lab, declaration, error_of, expect, filled
from sluice import Client


def expect_three_steps_of_lag(client: Client) -> None:
    model = client.writer("s")
    for step in range(4):
        put = partial(model.put, step, filled(4 * MIB), declaration(4 * MIB), timeout=15)
        error = error_of(put)
        expect(error is None, error)


def test_idle_writers_forbid_any_backlog(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 5).connect()
    monthly = [client.writer(f"monthly-{number}") for number in range(20 if trigger else 1)]
    expect_three_steps_of_lag(client)
    for writer in monthly:
        writer.put(0, filled(KIB), declaration(KIB))


def test_freed_first_steps_forbid_any_backlog(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 5).connect()
    writers = {name: client.writer(name) for name in ("ice", "land")}
    for name, writer in writers.items():
        reader = client.reader(name, "g")
        for step, size in enumerate((36 * MIB if trigger else KIB, KIB)):
            writer.put(step, filled(size), declaration(size))
            reader.next().release()
    expect_three_steps_of_lag(client)
