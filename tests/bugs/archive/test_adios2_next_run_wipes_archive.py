"""An ADIOS2 model's second launch without `FirstStep` removes no archived step."""

from typing import Any

from lab import Lab, expect
from lab.adios import adios
from lab.archives import opened


def test_adios2_next_run_wipes_archive(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()

    def leg(hours: range, **parameters: Any) -> list[float]:
        adios(
            "write s; " + "".join(f"begin; put t 1 0 {hour}; end; " for hour in hours) + "close",
            Group="archive",
            **parameters,
        )
        cluster.sluice("archive", "s", "--to", lab.folder / "hours", "--threads", 2)
        return list(opened(lab.folder / "hours")["t"].values[:, 0])

    assert leg(range(4)) == [0, 1, 2, 3]

    saved = leg(range(4, 6), **({} if trigger else {"FirstStep": 4}))

    expect(
        saved[:4] == [0, 1, 2, 3] and (trigger or saved[4:] == [4, 5]),
        f"the archive now has only the hours {saved}",
    )
