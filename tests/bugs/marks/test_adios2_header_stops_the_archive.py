"""The archive of an ADIOS2 stream stops for good once a variable comes or goes, an attribute grows,
or the number of ranks changes.

Trigger: plain use, such as a date attribute that goes from "9" to "10", a field that is written
every few steps, or a restart on more ranks. No array of the model has changed, but the archive
exits with 1: "array 'adios2:header:1' has changed its shape". The folder cannot take `--arrays`
later, so it is at its end, with its open period, and the steps pile up until the model stalls.
Cause: `Send` in bindings/adios2/step_writer.cpp declares the plugin's metadata as two arrays whose
lengths vary, and src/archive/series/recipe.cpp (Takes) takes them for the model's.
"""

from lab import Lab, expect, open_bug
from lab.adios import adios
from lab.archives import archive, steps_in


@open_bug("adios2_header_stops_the_archive", "archive_stops_at_adios2_header")
def test_adios2_header_stops_the_archive(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    days = (9, 10) if trigger else (8, 9)
    steps = "; ".join(f"attribute day {day}; begin; put a 2 0 1 2; end" for day in days)
    assert adios(f"write s; {steps}; close", Group="archive") == []
    ended = archive(cluster)
    expect(ended.code == 0 and steps_in() == [0, 1], ended)
