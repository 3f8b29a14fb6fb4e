"""A reader with two opens under way hears of a rewind before it gets a step of the new attempt."""

import subprocess
import time
from pathlib import Path

from lab import Lab, declaration, expect, filled


def test_new_step_overtakes_news_of_rewind(lab: Lab, trigger: bool) -> None:
    program = lab.compile(Path(__file__).with_name("waiting_open.cpp"))
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    old = client.writer("s")
    old.put(0, filled(10), declaration(10))
    analysis = lab.spawn(program, *(["ahead"] if trigger else []), stdout=subprocess.PIPE)
    assert analysis.stdout
    assert analysis.stdout.readline()
    time.sleep(1)  # Nothing shows that its calls are waiting.

    client.rewind("s", 0)
    with client.writer("s") as new:
        for step in range(4):
            new.put(step, filled(10), declaration(10))
    results = analysis.communicate(timeout=120)[0].decode().split()
    expect(results == ["0", "1", "2", "3"], f"the analysis ended with steps {results}")
