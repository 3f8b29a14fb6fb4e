"""Fixed arrays, and arrays of text."""

import numpy as np
import pytest

import sluice
from sluice.errors import ConflictError, InvalidArgumentError

STATIONS = sluice.Declaration(
    [
        sluice.Array("name", "text", (2, 8), dims=("station", "letters"), fixed=True),
        sluice.Array("date", "S1", 10, dims="date_letters"),
        sluice.Array("level", "float32", 2, dims="station"),
    ],
    consumers={"analysis": 1},
)


def test_a_late_reader_gets_what_the_first_step_brought(client: sluice.Client, stream: str) -> None:
    level = np.zeros(2, np.float32)
    with client.writer(stream) as writer:
        writer.put(0, {"name": ["Tromsø", "Å"], "date": "2026-01-01", "level": level}, STATIONS)
        client.reader(stream, "analysis").next().release()
        with pytest.raises(ConflictError, match="'name' is fixed"):
            writer.put(1, {"name": ["Bergen!", "Å"]}, STATIONS)
        writer.put(1, {"date": np.array(b"soon"), "level": level}, STATIONS)
    step = client.reader(stream, "analysis").next()
    assert step.declaration == STATIONS
    assert (step["name"].fixed, step["date"].fixed) == (True, False)
    assert step["date"][:5].tolist() == [b"s", b"o", b"o", b"n", b""]
    for lazy in False, True:
        shown = step.to_xarray(lazy=lazy)
        assert [name.decode() for name in shown.name.values] == ["Tromsø", "Å"]
        assert shown.date.item() == b"soon"
    with pytest.raises(InvalidArgumentError, match="is text"):
        step["date"].statistics()


def test_a_text_must_fit_its_axis(client: sluice.Client, stream: str) -> None:
    with client.writer(stream) as writer, pytest.raises(InvalidArgumentError, match="outside"):
        writer.put(0, {"date": "the first of May"}, STATIONS)
    with pytest.raises(InvalidArgumentError, match="cannot hold the fill value"):
        sluice.Array("date", "text", 10, fill=32)
