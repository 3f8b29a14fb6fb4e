"""A reader with two opens under way gets the new attempt's step before it hears of the rewind, and
then discards that step for good.

Trigger: a C++ reader has a StartOpen waiting for a later step, and meanwhile reads with Next. The
model is rewound. Next goes straight on to the new step, which the program reads and releases. Only
then does it find `rewound` in the other call, and drops its results from that step on, as the
manual says. The step is freed, so it never comes again, and the stream ends cleanly without it.
Cause: Place::HandOut (src/client/reading.cpp) gives the news to the oldest call, and restarts the
others in the new attempt at once. That is safe only if results are taken in the order of their
calls, which nothing asks for.
"""

import subprocess
import time
from pathlib import Path

from lab import Lab, declaration, expect, filled, open_bug


@open_bug("new_step_overtakes_news_of_rewind")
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
