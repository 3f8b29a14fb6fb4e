"""A reader that keeps a few steps open deadlocks with its model in a cluster that is three quarters
empty, with flash, and is not told what to declare.

Trigger: nothing is declared. The model has put one large step to a second stream, such as its grid
or a checkpoint, which has been read and released, and that writer is still open. The reader of the
hourly stream keeps six steps open for a mean. Memory holds those six and a step of the other
stream, which docs/admission.md calls enough. There is no backlog anywhere.
Cause: src/core/windows/window.h ranks `kSecond`, which is only useful, before `kThird`, which is
needed. So the idle stream is granted two empty steps, and `Grants::Allow` drops the part that the
reader waits for. src/core/admission/waits.cpp (`WhatToDeclare`) then gives no advice, because
nothing is owed to the stream. It also gives none while flash has room, though no step could go
there.
"""

from functools import partial

from lab import MIB, Lab, declaration, error_of, expect, filled

GRID, HOUR, HOURS = 64 * MIB, 12 * MIB, 6


def test_idle_stream_starves_open_steps(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 8, "--flash", "256MiB").connect()
    grid = client.writer("grid")
    grid.put(0, filled(GRID), declaration(GRID))
    client.reader("grid", "g").next().release()
    if not trigger:
        grid.close()

    hourly, reader, kept = client.writer("hourly"), client.reader("hourly", "g"), []
    for step in range(HOURS):
        error = error_of(partial(hourly.put, step, filled(HOUR), declaration(HOUR), timeout=30))
        expect(error is None, f"step {step} waits for an idle stream: {error!r}")
        kept.append(reader.next())
