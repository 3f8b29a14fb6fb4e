"""A monitor of several ranks with `max_lag` that dies with a step open does not stop the model."""

from lab import MIB, Lab, declaration, error_of, expect, filled
from sluice.errors import AlreadyFreedError

SIZE = 70 * MIB


def test_half_killed_monitor_stops_model(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 6, "--flash", 0).connect()
    client.subscribe("s", "monitor", max_lag=1, ranks=2)
    layout, model = declaration(SIZE, consumers={}), client.writer("s")
    model.put(0, filled(SIZE, 0), layout)
    opens = "reader = client.reader('s', 'monitor', {}, ranks=2); step = reader.next()"
    ranks = [lab.rank(f"{opens.format(rank)}; print(); input(); 1 / 0") for rank in range(2)]
    if trigger:
        ranks[0].communicate(b"\n")
    for rank in ranks:
        rank.kill()
    error = error_of(lambda: model.put(1, filled(SIZE, 1), layout, timeout=20))
    expect(error is None, error)


def test_no_rank_finishes_a_step_that_its_group_has_skipped(lab: Lab) -> None:
    client = lab.up("--nodes", 6, "--flash", 0).connect()
    client.subscribe("s", "monitor", max_lag=1, ranks=2)
    layout, model = declaration(SIZE, consumers={}), client.writer("s")
    model.put(0, filled(SIZE, 0), layout)
    readers = [client.reader("s", "monitor", rank, ranks=2) for rank in range(2)]
    steps = [reader.next() for reader in readers]
    for step in steps:
        step.unpin()
    model.put(1, filled(SIZE, 1), layout)
    late = error_of(lambda: readers[0].release(0))
    expect(isinstance(late, AlreadyFreedError), late)
    expect(all(reader.next().skipped == [range(1)] for reader in readers), "the skip is not listed")
