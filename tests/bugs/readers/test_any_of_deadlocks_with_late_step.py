"""A reader in `any_of` and the put of the step that it waits for wait for each other for ever.

Trigger: step numbers have gaps (10, 20, 30), and a step is declared after later ones have filled
memory, with no flash. Its put is told that the rest "is kept for the step that a reader opens". A
plain `Next` or `Open` ends that wait at once. `any_of` does not, and does not pass the step either.
"""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

from lab import MIB, Lab, declaration, error_of, expect, filled, refusal_of

SIZE = 8 * MIB


def test_any_of_deadlocks_with_late_step(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    model, values, layout = client.writer("s"), filled(SIZE), declaration(SIZE)
    later = 20
    while not refusal_of(partial(model.put, later, values, layout, timeout=3)):
        later += 10
    client.declare("s", 10, layout)
    reader = client.reader("s", "g", timeout=20)
    wait = client.any_of([reader], timeout=20).next if trigger else reader.next
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(error_of, wait)
        refused = error_of(lambda: model.put(10, values, layout, timeout=20))
    expect(not waiting.result(), f"the reader waits for the step, and its put gets: {refused}")
