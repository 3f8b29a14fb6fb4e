"""An ADIOS2 stream is archived, whatever happens to the length of the plugin's header."""

from lab import Lab, expect
from lab.adios import adios
from lab.archives import archive, steps_in


def test_adios2_header_stops_the_archive(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    days = (9, 10) if trigger else (8, 9)
    steps = "; ".join(f"attribute day {day}; begin; put a 2 0 1 2; end" for day in days)
    assert adios(f"write s; {steps}; close", Group="archive") == []
    ended = archive(cluster)
    expect(ended.code == 0 and steps_in() == [0, 1], ended)
