"""No seal passes a non-blocking put that is not saved."""

import numpy as np
import pytest

import sluice
from lab import Lab, error_of, expect, wait_until
from sluice.errors import CancelledError, RetryableError

ONES = np.ones(4)
LAYOUT = sluice.Declaration(
    [sluice.Array(name, "float64", 4, fill=1e20) for name in "uv"],
    consumers={"g": 1},
    queue_limit=1,
)


def behind_failed_put(client: sluice.Client) -> sluice.Writer:
    """Its put of step 1 has run out of time, and that step has room now."""
    writer = client.writer("s")
    writer.put(0, {}, LAYOUT)
    put = writer.start_put(1, {"u": ONES, "v": ONES}, LAYOUT, seal=False, timeout=0.5)
    assert isinstance(error_of(put.wait), RetryableError)
    client.reader("s", "g").release(0)
    return writer


def test_seals_are_refused_until_every_piece_is_saved(lab: Lab) -> None:
    client = lab.up().connect()
    writer = behind_failed_put(client)
    for name in "uv":
        for _ in range(2):
            expect(isinstance(error_of(lambda: writer.put(1, {}, LAYOUT)), CancelledError), name)
        writer.put(1, {name: ONES}, LAYOUT, seal=False)
    writer.put(1, {}, LAYOUT)
    expect(client.reader("s", "g").open(1)["v"][:].tolist() == [1] * 4, "v has other values")


def test_a_new_writer_may_seal_without_the_put(lab: Lab) -> None:
    client = lab.up().connect()
    behind_failed_put(client).detach()
    expect(error_of(lambda: client.writer("s").put(1, {}, LAYOUT)) is None, "it was refused")


@pytest.mark.parametrize("has_failed", [False, True])
def test_a_corrected_put_may_be_sealed(lab: Lab, has_failed: bool) -> None:
    """The seal is refused as it starts if the wrong put has failed by then, and otherwise later."""
    client = lab.up().connect()
    writer = client.writer("s")
    wrong = writer.start_put(0, {"u": ONES}, LAYOUT, start=(1,))
    if has_failed:
        wait_until(wrong.done, "the wrong put to fail")
    started = []

    def seal_blindly() -> None:
        started.append(writer.start_put(0, {"v": ONES}, LAYOUT, buffer=ONES.nbytes))
        assert error_of(wrong.wait)
        started[0].wait()

    expect(isinstance(error_of(seal_blindly), CancelledError), "a seal passed an unseen refusal")
    writer.put(0, {"u": ONES}, LAYOUT, seal=False)
    error = error_of(lambda: started[0].retry() if started else writer.put(0, {"v": ONES}, LAYOUT))
    expect(error is None, "the seal is still refused")
