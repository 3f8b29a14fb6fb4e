"""A model whose last put was refused for its declaration can be corrected and launched again."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import sluice
from lab import Lab, declaration, error_of, expect, filled


def test_close_declares_the_refused_declaration(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    writer = cluster.connect().writer("s")
    error = error_of(lambda: writer.put(0, filled(60), declaration(100, expected_bytes=50)))
    assert isinstance(error, sluice.errors.InvalidArgumentError)
    writer.close() if trigger else writer.detach()
    again = cluster.connect().writer("s")
    error = error_of(lambda: again.put(0, filled(60), declaration(100, expected_bytes=60)))
    expect(error is None, f"the corrected model is refused: {error!r}")


def test_readers_get_the_corrected_step(lab: Lab) -> None:
    """One has been told that the step is incomplete, and another is waiting for it."""
    cluster = lab.up("--nodes", 3)
    groups = {"told": 1, "waiting": 1}
    with cluster.connect().writer("s") as writer:
        wrong = declaration(100, expected_bytes=50, fill_timeout=1, consumers=groups)
        assert error_of(lambda: writer.put(0, filled(60), wrong))
    told = cluster.connect().reader("s", "told")
    assert isinstance(error_of(told.next), sluice.errors.IncompleteError)
    waiting = cluster.connect().reader("s", "waiting")

    def wait() -> int:
        while True:
            with suppress(sluice.errors.IncompleteError):
                return waiting.open(0).number

    with ThreadPoolExecutor() as pool:
        waited = pool.submit(wait)
        with cluster.connect().writer("s") as again:
            again.put(0, filled(60), declaration(100, expected_bytes=60, consumers=groups))
        expect(waited.result() == 0 and told.open(0).number == 0, "a reader lacks the step")


def test_step_with_a_put_keeps_its_declaration(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    first = declaration(100, expected_bytes=50)
    with cluster.connect().writer("s") as writer:
        assert error_of(lambda: writer.put(0, filled(60), first))
    again = cluster.connect().writer("s")
    again.put(0, filled(40), first, seal=False)
    other = declaration(100, expected_bytes=60)
    error = error_of(lambda: again.put(0, filled(20), other, start=(40,)))
    expect(isinstance(error, sluice.errors.ConflictError), error)
