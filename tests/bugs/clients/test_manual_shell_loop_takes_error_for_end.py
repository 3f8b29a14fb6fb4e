"""The manual's shell loop takes every failure of `next` or `get` for the end of the stream, and
ends with exit code 0.

Trigger: a script copies the only reading loop in docs/command-line.md, and a rank is late, the
stream is rewound, steps are lost, the output's disk is full, or the model merely takes over 60 s
for a step. Even under `set -e` the script goes on as if it had read everything. Only a line on
standard error tells.
Cause: docs/command-line.md, `while step=$(sluice next ...)` and `|| break`, never asks whether the
exit code was 4.
"""

import re

from lab import Lab, expect, open_bug, run
from lab.manual import example


@open_bug("manual_shell_loop_takes_error_for_end")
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
    done = run("timeout", 30, "bash", "-ec", loop[1])
    assert done.out.startswith(b"a")
    expect(
        done.code != 0 if trigger else (done.code, done.out) == (0, b"abc"),
        f"the loop read one step of three, and ended well: {done}",
    )
