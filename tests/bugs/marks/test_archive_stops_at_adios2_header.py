"""The archive of an ADIOS2 stream stops at the first step that has another set of variables,
blaming 'adios2:header:1'.

Trigger: a model that puts some variable only every few steps, or adds or lengthens an attribute. No
variable has changed its shape. The advice to go on in another folder gives a folder for each
change. Only --arrays with every variable's name gets past it.
Cause: `Takes` in src/archive/series/recipe.cpp takes the plugin's own arrays for fields, and
`CheckFits` in catalog.cpp then refuses their new length.
"""

from lab import Lab, expect, open_bug
from lab.adios import adios
from lab.archives import opened


@open_bug("archive_stops_at_adios2_header", "adios2_header_stops_the_archive")
def test_archive_stops_at_adios2_header(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    puts = [
        f"put t 2 0 {n} {n}" + ("" if trigger and n == 1 else "; put salt 2 0 35 35")
        for n in range(3)
    ]
    assert (
        adios(
            "write s; " + "".join(f"begin; {each}; end; " for each in puts) + "close",
            Group="archive",
        )
        == []
    )

    done = cluster.sluice("archive", "s", "--to", lab.folder / "hours", "--threads", 2)

    expect(done.code == 0, done)
    expect(
        opened(lab.folder / "hours")["t"].values[:, 0].tolist() == [0, 1, 2],
        "steps are missing",
    )
