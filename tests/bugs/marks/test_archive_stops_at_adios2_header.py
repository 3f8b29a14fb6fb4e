"""An ADIOS2 stream is archived, whatever happens to the length of the plugin's header."""

from lab import Lab, expect
from lab.adios import adios
from lab.archives import opened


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
