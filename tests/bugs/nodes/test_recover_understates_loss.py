"""`sluice recover` names the same lost steps, whether or not the survivor that answers has
restarted.
"""

import re

from lab import Lab, expect, noise


def test_recover_understates_loss(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(5)
    cluster.start_all()
    cluster.put(0, b"first")
    cluster.release(0).must()
    for step in 1, 2, 3:
        cluster.put(step, noise(4 << 20, step))
    cluster.await_protected(5)

    cluster.wipe(0, 1, 2)
    if trigger:
        cluster.kill(3)
        cluster.start(3)
    cluster.await_status(lambda now: not now["quorum"] and sum(n["up"] for n in now["nodes"]) == 2)
    said = [cluster.sluice("recover", "--wait", 10).out.decode() for _ in range(16)]
    named = {found for each in said for found in re.findall("Steps lost, wholly.*: (.*)", each)}

    cluster.sluice("recover", "--accept-loss", "--gone", "0,1,2").must()
    cluster.await_status(lambda now: [step["state"] for step in now["buffers"]] == ["lost"] * 3)
    expect(named == {"1-3 of 's'"}, f"steps 1 to 3 are lost, and recover has named {sorted(named)}")
