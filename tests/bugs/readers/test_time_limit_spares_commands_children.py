"""At its time limit, `sluice work` also kills children that have a process group of their own."""

import os
from pathlib import Path

from lab import Lab, eventually, expect


def has_ended(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] == "Z"
    except OSError:
        return True


def test_time_limit_spares_commands_children(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    cluster.sluice("subscribe", "s", "plots").must()
    cluster.put(0, b"x")
    cluster.sluice("close", "s").must()

    tool = "sh -c 'echo $$ >tool.pid; exec sleep 600'"
    script = f"{'timeout 1h ' if trigger else ''}{tool} >{os.devnull} 2>&1; echo done"
    ended = cluster.sluice("work", "s", "plots", "--time-limit", "2s", "--", "sh", "-c", script)
    assert "set aside" in ended.err

    pid = int(Path("tool.pid").read_text())
    expect(eventually(lambda: has_ended(pid), 5), "the tool still runs")


def test_time_limit_spares_what_an_earlier_step_left(lab: Lab) -> None:
    cluster = lab.up()
    cluster.sluice("subscribe", "s", "plots").must()
    cluster.put(0, b"x")
    cluster.put(1, b"x")
    cluster.sluice("close", "s").must()

    script = (
        f"sleep 600 >{os.devnull} 2>&1 & echo $! >$SLUICE_STEP.pid; [ $SLUICE_STEP = 0 ] || wait"
    )
    cluster.sluice("work", "s", "plots", "--time-limit", "3s", "--", "sh", "-c", script)
    ended = [has_ended(int(Path(f"{step}.pid").read_text())) for step in (0, 1)]
    expect(ended == [False, True], ended)
