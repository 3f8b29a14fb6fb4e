"""When an ADIOS2 model goes on in a second launch, the archive deletes all that the first had
written, and exits with 0.

Trigger: a job script runs two legs of a model on one cluster with one XML file, and `sluice
archive` beside each. A program that was written for SST numbers no steps, so it sets no FirstStep.
Nobody types a rewind or --replace, and the deleted steps were released, so no copy is left. The
same slip in a new cluster is refused, because "a model that starts from step 0 by mistake would
replace everything".
Cause: bindings/adios2/runs.cpp (MakeWay) rewinds to step 0 by itself once every step is read, which
it takes to lose nothing. src/archive/series/store.cpp (MeetRewind) cannot tell that from a rewind
that someone asked for, and takes the steps back.
"""

from typing import Any

from lab import Lab, expect, open_bug
from lab.adios import adios
from lab.archives import opened


@open_bug("adios2_next_run_wipes_archive", "adios2_restart_empties_the_archive")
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
