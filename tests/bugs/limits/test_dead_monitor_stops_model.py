"""A monitor with `max_lag` that dies with steps open does not stop the model."""

import pytest

from lab import MIB, Lab, declaration, error_of, expect, filled


@pytest.mark.parametrize(
    ("role", "processes", "nodes", "size"),
    [("reader", 1, 6, 70 * MIB), ("worker", 6, 3, 8 * MIB)],
    ids=["reader", "workers"],
)
def test_dead_monitor_stops_model(
    lab: Lab, trigger: bool, role: str, processes: int, nodes: int, size: int
) -> None:
    """Each process has a step, and together they have all the room, when they are killed."""
    client = lab.up("--nodes", nodes, "--flash", 0).connect()
    client.subscribe("s", "monitor", max_lag=1)
    layout, model = declaration(size, consumers={}), client.writer("s")
    ends = "" if trigger else "step.release(); "
    monitors = []
    for step in range(processes):
        model.put(step, filled(size, step), layout)
        opens = f"step = client.{role}('s', 'monitor').next(); "
        monitors.append(lab.rank(f"{opens}{ends}print(); input()"))
    for monitor in monitors:
        monitor.kill()
    for step in range(processes, processes + 3):
        error = error_of(lambda: model.put(step, filled(size, step), layout, timeout=20))  # noqa: B023
        expect(error is None, error)
