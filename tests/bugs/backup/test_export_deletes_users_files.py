"""An export deletes no folder of a user's that has a step's name."""

from pathlib import Path

from lab import Lab, expect


def test_export_deletes_users_files(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    cluster.sluice("subscribe", "s", "plots").must()
    cluster.put(0, b"zero")
    cluster.sluice("export", "--to", "results").must()

    cluster.put(1, b"one")
    plot = Path("results/s", "1" if trigger else "plots-1", "sst.png")
    plot.parent.mkdir()
    cluster.sluice("get", "s", 1, "--group", "plots", "--consumer", 0, "-o", plot).must()
    cluster.sluice("release", "s", 1, "--group", "plots", "--consumer", 0).must()

    again = cluster.sluice("export", "--to", "results")
    expect(
        any(Path("results").rglob("sst.png")),
        f"the export deleted {plot}, and exited with {again.code}",
    )
