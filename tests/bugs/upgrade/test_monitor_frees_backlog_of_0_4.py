"""Steps that waited for a subscriber at their export also wait after an import beside a monitor.

Trigger: release 0.4.0 got them, whose record of a stream does not list such steps.
"""

import pytest

from lab import SLUICE, Cluster, Lab, declaration, expect, filled, program_of


def put_unwanted(cluster: Cluster) -> None:
    with cluster.connect() as client, client.writer("s") as model:
        for step in range(6):
            model.put(step, filled(8), declaration(8, consumers={}))


@pytest.mark.parametrize("upgrades_first", [False, True])
def test_monitor_frees_backlog_of_0_4(lab: Lab, trigger: bool, upgrades_first: bool) -> None:
    first = lab.up(name="first", program=program_of("0.4.0") if trigger else SLUICE)
    first.call(put_unwanted)
    if upgrades_first:
        first.upgrade()
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="second")
    second.sluice("subscribe", "s", "monitor", "--max-lag", 1).must()
    second.sluice("import", "--from", "saved").must()
    left = second.steps()
    expect(left == list(range(6)), f"nobody has read a step, and only {left} are left")
