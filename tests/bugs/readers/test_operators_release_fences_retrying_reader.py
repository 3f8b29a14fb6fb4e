"""An operator releases the step on which a reader keeps failing, and the reader is fenced for good.

Promise: `sluice release` fences a reader only if `sluice next` or `sluice get` has opened that step
(docs/model.md), and a Python reader can be used again after any error (docs/python.md).
Trigger: the reader starts its loop again after each failure, and has had the step twice.
"""

from contextlib import suppress

from lab import Lab, declaration, error_of, expect, filled


def test_operators_release_fences_retrying_reader(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    with client.writer("s") as writer:
        for number in range(3):
            writer.put(number, filled(1), declaration(1))
    reader, done = client.reader("s", "g"), []

    def analyse() -> None:
        with suppress(ArithmeticError):
            for step in reader:
                if step.number == 1:
                    raise ArithmeticError
                done.append(step.number)
                step.release()

    for _ in range(3 if trigger else 1):
        analyse()
    cluster.sluice("release", "s", 1, "--group", "g", "--consumer", 0).must()
    error = error_of(analyse)
    expect(done == [0, 2], error)
