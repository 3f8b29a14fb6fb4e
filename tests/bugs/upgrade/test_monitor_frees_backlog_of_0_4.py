"""Steps that waited for a subscriber at their export also wait after an import beside a monitor.

Trigger: release 0.4.0 got them, whose record of a stream does not list such steps.
"""

import signal

import pytest

from lab import PATIENCE, SLUICE, Lab, LocalCluster, declaration, expect, filled, release, run


@pytest.mark.parametrize("upgrades_first", [False, True])
def test_monitor_frees_backlog_of_0_4(lab: Lab, trigger: bool, upgrades_first: bool) -> None:
    program = release("0.4.0") / "bin/sluice" if trigger else SLUICE
    first = lab.use(LocalCluster(lab.folder / "first"))
    run(program, "up", "--dir", first.folder, "--memory=64MiB", "--wait", PATIENCE).must()
    with first.connect() as client, client.writer("s") as model:
        for step in range(6):
            model.put(step, filled(8), declaration(8, consumers={}))
    if upgrades_first:
        first.kill(how=signal.SIGTERM)
        first.up()
        program = SLUICE
    run(program, "export", "--to", "saved").must()

    second = lab.up(name="second")
    second.sluice("subscribe", "s", "monitor", "--max-lag", 1).must()
    second.sluice("import", "--from", "saved").must()
    left = second.steps()
    expect(left == list(range(6)), f"nobody has read a step, and only {left} are left")
