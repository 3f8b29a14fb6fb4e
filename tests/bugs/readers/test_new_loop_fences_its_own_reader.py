"""A reader is not fenced for a step that it has had, and has handed to a helper.

Promise: `Next` fails with `fenced` only "if another reader of the same consumer opens and releases
a step that a running reader has not had" (docs/model.md), and a reader can be used again after any
error (docs/python.md). Release 0.4.0 runs this program.
"""

import sluice
from lab import Lab, declaration, error_of, expect, filled


def test_new_loop_fences_its_own_reader(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    writer, reader = client.writer("s"), client.reader("s", "g")
    done: list[int] = []

    def hand_on(step: sluice.Step) -> None:
        step.unpin()
        helper = lab.rank(f"client.reader('s', 'g').open({step.number}).release(); print()")
        assert helper.wait() == 0
        done.append(step.number)

    writer.put(0, filled(8), declaration(8))
    loop = iter(reader)
    hand_on(next(loop))
    if trigger:
        reader.timeout = 0
        assert isinstance(error_of(lambda: next(loop)), sluice.errors.RetryableError)
        reader.timeout = sluice.DEFAULT_TIMEOUT
        loop = iter(reader)
    writer.put(1, filled(8), declaration(8))
    writer.close()

    error = error_of(lambda: list(map(hand_on, loop)))
    expect(error is None and done == [0, 1], f"it did {done}, and then got {error!r}")
