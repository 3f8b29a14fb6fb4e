"""The ranks of a group with `max_lag` see the same steps, also after their job has restarted."""

from lab import MIB, Lab, declaration, error_of, expect, filled

SIZE = 70 * MIB


def test_restarted_ranks_see_different_steps(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 6, "--flash", 0).connect()
    client.subscribe("s", "monitor", max_lag=1, ranks=2)
    layout, model = declaration(SIZE, consumers={}), client.writer("s")
    model.put(0, filled(SIZE, 0), layout)
    for rank in range(2 if trigger else 0):
        opens = f"reader = client.reader('s', 'monitor', {rank}, ranks=2); step = reader.next()"
        assert lab.rank(f"{opens}; print()").wait() == 0

    first, second = (client.reader("s", "monitor", rank, ranks=2) for rank in range(2))
    step = first.next()
    assert step.number == 0
    step.release()
    error_of(lambda: model.put(1, filled(SIZE, 1), layout, timeout=5))
    number = second.next().number
    expect(number == 0, f"rank 0 has read step 0, and rank 1 gets step {number}")
