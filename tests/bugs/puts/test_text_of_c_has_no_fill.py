"""Text has NUL as its fill value, whichever language declares it."""

from pathlib import Path

import pytest

import sluice
from lab import Lab, error_of, expect, run

LAYOUT = sluice.Declaration(
    [sluice.Array("station", "text", (2, 8))], participants=2, consumers={"g": 1}
)


@pytest.mark.usefixtures("one_run")
@pytest.mark.parametrize("declares", [False, True])
def test_text_of_c_has_no_fill(lab: Lab, trigger: bool, declares: bool) -> None:
    program = lab.compile(Path(__file__).with_name("short_text.c"))
    client = lab.up().connect()
    run(program, "plain" if trigger else "fill").must()
    writer = client.writer("s", 1)
    layout = LAYOUT if declares else None
    error = error_of(lambda: writer.put(0, {"station": ["Dover"]}, layout, start=(1, 0)))
    expect(error is None, f"a rank in Python is refused: {error}")
    station = client.reader("s", "g").next()["station"]
    error = error_of(station.read)
    expect(error is None, f"short names cannot be read: {error}")
    assert station.read().tobytes() == b"Rye\0\0\0\0\0Dover\0\0\0"
