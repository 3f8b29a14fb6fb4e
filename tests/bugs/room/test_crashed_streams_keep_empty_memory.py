"""Streams whose producers crashed, and whose steps are all on flash, shut a new model out of an
empty memory for as long as those steps are kept.

Promise: an estimated window ends when its producers are lost and have left steps behind
(journal/rules/room.md), and members can die without affecting others (docs/ensembles.md).
Trigger: ten members, one after another, each put a step and crash. Then a model starts that keeps
two steps open, whether or not it declares that.
Cause: `HasEnded` in src/core/windows/window.cpp lets a crashed stream keep its floor, and one that
has steps never lapses. Its steps on flash fill none of that floor, so the floors add up to all of
memory, and come before a live stream's declared window or needed second step.
"""

from functools import partial

import pytest

from lab import MIB, Lab, declaration, error_of, expect, filled

MEMBERS, STEP = 10, 12 * MIB
MEMBER = """
    writer = client.writer("member-{number}")
    writer.put(0, filled({size}), declaration({size}, fill_timeout=2))
    if {closes}:
        writer.close()
    print("done")
    os._exit(0)
"""


@pytest.mark.parametrize("window", [{}, {"open_steps": 2}], ids=["estimated", "declared"])
def test_crashed_streams_keep_empty_memory(lab: Lab, trigger: bool, window: dict[str, int]) -> None:
    cluster = lab.up("--nodes", 5, "--flash", "512MiB")
    for number in range(MEMBERS):
        lab.rank(MEMBER.format(number=number, size=STEP, closes=not trigger)).wait()

    client = cluster.connect()
    model, reader = client.writer("s"), client.reader("s", "g")
    kept = []
    for step in range(2):
        put = partial(model.put, step, filled(STEP), declaration(STEP, **window), timeout=40)
        error = error_of(put)
        expect(error is None, error)
        kept.append(reader.next())
