"""When a writer's `with` block raises at its end, its readers hear of a lost producer."""

import pytest

import sluice
from lab import Lab, declaration, error_of, expect, filled

FILL_TIMEOUT = 1


def test_with_block_that_raises_hides_lost_writer(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    layout = declaration(8, fill_timeout=FILL_TIMEOUT)
    writer = cluster.connect().writer("s")

    def model() -> None:
        with writer:
            writer.put(0, filled(8), layout)
            too_long = writer.start_put(1, filled(9), layout)
            if not trigger:
                too_long.wait()

    with pytest.raises(sluice.SluiceError):
        model()

    reader = cluster.connect().reader("s", "g", timeout=15 * FILL_TIMEOUT)
    reader.next().release()
    error = error_of(reader.next)
    expect(isinstance(error, sluice.errors.ProducerLostError), f"the reader got {error!r}")
