"""Observers that keep a step open long after it is freed."""

import sluice
from lab import Lab, declaration, error_of, expect, filled


def run_model(client: sluice.Client, stream: str, value: int) -> None:
    with client.writer(stream) as writer:
        writer.put(0, filled(4, value), declaration(4))


def test_observer_reads_next_run(lab: Lab) -> None:
    """After `forget`, an open step does not give the bytes of a new run of the same name."""
    cluster = lab.up()
    model = cluster.connect()
    run_model(model, "s", 1)
    step = cluster.connect().observer("s").latest()
    assert step["a"][:].tolist() == [1] * 4
    model.reader("s", "g").release(0)

    others = 0
    while any(stream.name == "s" for stream in model.status().streams):  # Until it is dormant.
        assert others < 20_000, "the stream does not go dormant"
        for number in range(others, others + 100):
            run_model(model, f"other-{number}", 0)
            model.reader(f"other-{number}", "g").release(0)
        others += 100
    cluster.sluice("forget").must()

    run_model(cluster.connect(), "s", 2)
    seen: list[int] = []
    error_of(lambda: seen.extend(step["a"][:].tolist()))
    expect(2 not in seen, f"the first run's step gave {seen}")
