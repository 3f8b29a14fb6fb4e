"""A model goes on putting after another writer has borrowed its rank for one step."""

import sluice
from lab import Lab, declaration, error_of, expect, filled, open_bug
from sluice.errors import EndOfStreamError, ProducerLostError


def displaced_model(client: sluice.Client) -> sluice.Writer:
    """Returns the model's writer, once every step has been released."""
    layout = declaration(4, fill_timeout=1)
    model = client.writer("s")
    model.put(0, filled(4), layout)
    script = client.writer("s")  # As `sluice put` does.
    script.put(1, filled(4), layout)
    script.detach()
    model.put(2, filled(4), layout)
    for step in range(3):
        client.reader("s", "g").release(step)
    return model


@open_bug("displaced_writer_never_ends_stream")
def test_displaced_writer_never_ends_stream(lab: Lab) -> None:
    """The model's close ends the stream."""
    client = lab.up().connect()
    displaced_model(client).close()

    told = error_of(client.reader("s", "g", timeout=5).next)
    expect(isinstance(told, EndOfStreamError), told)


@open_bug("displaced_writer_never_ends_stream")
def test_displaced_writer_is_never_missed(lab: Lab) -> None:
    """Readers are told if the model goes without closing."""
    client = lab.up().connect()
    displaced_model(client)

    told = error_of(client.reader("s", "g", timeout=15).next)
    expect(isinstance(told, ProducerLostError), told)
