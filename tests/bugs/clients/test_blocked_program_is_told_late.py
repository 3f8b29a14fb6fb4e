"""A program that cannot reach the nodes says why while it waits, as a command does."""

import sys
from pathlib import Path

from lab import Lab, eventually, expect, open_bug

MODEL = "import sluice; sluice.connect(timeout={timeout})"


@open_bug("blocked_program_is_told_late")
def test_blocked_program_is_told_late(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.pause(0, 1, 2)
    said = Path("said")
    with said.open("w") as errors:
        lab.spawn(sys.executable, "-c", MODEL.format(timeout=3600 if trigger else 8), stderr=errors)
    told = eventually(lambda: "check firewalls" in said.read_text(), 30)
    expect(told, f"after 30 s, it has said {said.read_text()!r}")
