"""Readers that start before an ADIOS2 writer."""

import time

import pytest

from lab import Lab, error_of, expect
from lab.adios import Paused, adios
from sluice.errors import NotYetError

WRITE = "write s; begin; put x 1 0 7; end; close"
READ = "read s; all x; close"


def test_adios_first_open_is_a_rewind(lab: Lab) -> None:
    """A reader may start before the writer, and either may use Sluice's own API."""
    reader = lab.up().connect().reader("s", "adios2", timeout=5)
    assert isinstance(error_of(reader.next), NotYetError)
    assert adios(WRITE) == []
    reader.timeout = 60
    error = error_of(reader.next)
    expect(error is None, error)


def test_adios_step_cannot_be_aborted(lab: Lab) -> None:
    """docs/adios2.md says to discard a step with `sluice abort`."""
    cluster = lab.up()
    assert adios(WRITE) == []
    aborted = cluster.sluice("abort", "s", 0)
    expect(aborted.code == 0, aborted)


@pytest.mark.parametrize("earlier", ["another group", "retired"])
def test_adios_early_reader_of_rerun_refused(lab: Lab, earlier: str) -> None:
    """It waits for the new writer's `Open`, however the earlier run ended for its group."""
    cluster = lab.up()
    group = "old" if earlier == "another group" else "maps"
    assert adios(WRITE, Group=group) == []
    if earlier == "retired":
        cluster.sluice("retire", "s", "--group", group).must()
    else:
        assert adios(READ, Group=group) == ["7", "end"]
    reader = Paused("read s; pause; all x; close", Group="maps")
    reader.resume()
    time.sleep(2)
    assert adios(WRITE, Group="maps") == []
    said = reader.finish()
    expect(said == ["7", "end"], said)
