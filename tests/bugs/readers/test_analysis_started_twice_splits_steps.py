"""Two programs that read as one consumer do not share its steps out in silence."""

from lab import Lab, error_of, expect
from lab.models import hours


def test_analysis_started_twice_splits_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    groups = ["maps", "maps" if trigger else "means"]
    clients = [cluster.connect() for _ in groups]
    for client, group in zip(clients, groups, strict=True):
        client.subscribe("ocean", group)
    hours(cluster, range(6)).close()
    loops = [
        iter(client.reader("ocean", group)) for client, group in zip(clients, groups, strict=True)
    ]
    read: list[list[int]] = [[], []]

    def take_turns() -> None:
        for turn in range(14):
            if (step := next(loops[turn % 2], None)) is not None:
                read[turn % 2].append(step.number)
                step.release()

    error = error_of(take_turns)
    expect(
        error is not None or read == [list(range(6))] * 2, f"both ended cleanly, having read {read}"
    )
