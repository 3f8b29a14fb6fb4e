"""The manual's shell loop ends well only at the end of the stream."""

import re

from lab import Lab, expect, run
from lab.manual import example


def test_manual_shell_loop_takes_error_for_end(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    for step, data in enumerate([b"a", b"b", b"c"]):
        if trigger and step == 1:  # Its rank has died.
            cluster.sluice(
                "declare",
                "ocean",
                1,
                "--bytes",
                1,
                "--participants",
                1,
                "--consumers",
                1,
                "--fill-timeout",
                1,
            ).must()
        else:
            cluster.put(step, data, stream="ocean")
    cluster.sluice("close", "ocean").must()

    loop = re.search(
        r"sluice close ocean\n(.*)sluice down",
        example("command-line.md", "sluice close ocean"),
        re.S,
    )
    assert loop
    done = run("timeout", 30, "bash", "-c", loop[1])
    assert done.out.startswith(b"a")
    expect(
        done.code == 1 if trigger else (done.code, done.out) == (0, b"abc"),
        f"the loop read one step of three, and ended well: {done}",
    )
