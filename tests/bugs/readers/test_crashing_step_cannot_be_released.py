"""The manual's cure for a step that crashes its workers, `sluice release`, is refused for as long
as the workers are being restarted.

Trigger: a loop restarts a worker that dies on one step. The dead worker's pin lasts 3 s, and its
successor is already waiting and takes the step the moment that ends. So the step always has a pin,
and every `sluice release` exits with 1, telling the operator that the step "has gone to another
worker; go on to the next step". The pool never ends, and a `queue_limit` of 1 would stop the model.
"""

import sys
import time

from lab import Lab, declaration, expect, filled, wait_until

WORKER = (
    "import os, sluice; step = sluice.connect().worker('s', 'g').next(); "
    "open('crashes', 'a').write('x'); os._exit(9)"
)


def test_crashing_step_cannot_be_released(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as model:
        model.put(0, filled(100), declaration(100))
    script = (
        'for try in $(seq 30); do "$0" -c "$1"; [ $? = 9 ] || break; done'
        if trigger
        else '"$0" -c "$1"'
    )
    lab.spawn("sh", "-c", script, sys.executable, WORKER, cwd=lab.folder)
    crashes = lab.folder / "crashes"
    wait_until(crashes.exists, "the first crash")

    refusals = 0
    while (
        refusals < 12
        and cluster.sluice("release", "s", 0, "--group", "g", "--consumer", 0).code != 0
    ):
        refusals += 1
        time.sleep(1.3)
    expect(
        refusals < 12,
        f"{refusals} releases in a row were refused, during {len(crashes.read_text())} crashes",
    )
