"""An ADIOS2 reader waits for a new writer if the stream has ended (adios2.md)."""

from lab import Lab, expect
from lab.adios import adios


def test_adios2_early_subscriber_gets_old_runs_error(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    cluster.sluice("subscribe", "s", "maps", "--arrays", "u").must()
    name = "t" if trigger else "u"
    assert adios(f"write s; begin; put {name} 1 0 1; end; close", Subscribe=True) == []
    if not trigger:
        cluster.sluice("release", "s", 0, "--group", "maps", "--consumer", 0).must()

    said = adios("read s; not-ready; close", Subscribe=True, Group="maps", Arrays="u")
    expect(said == ["1"], said)
