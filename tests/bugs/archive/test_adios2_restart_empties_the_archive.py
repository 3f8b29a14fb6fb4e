"""An ADIOS2 model that is started again without `FirstStep` makes the archive delete every step of
the run so far.

Trigger: the model dies, and goes on from its checkpoint in the same cluster with its XML file
unchanged. Nobody asks for a rewind. The plugin refuses such an `Open` if it would cost unread
steps, but the archive has read them all. So the stream is rewound to 0, the archive removes its
only copy, and all exit with 0. In a new cluster, the same slip is refused unless `--replace` is
given.
Variant: a program that opens the stream with `Write` for each output keeps only its last output in
the archive.
Cause: `MakeWay` in bindings/adios2/runs.cpp begins every later run with an ordinary rewind, and
src/archive/series/store.cpp (MeetRewind) cannot tell a new run's from one that a user has asked
for.
"""

from typing import Any

from lab import Lab, expect, open_bug
from lab.adios import adios
from lab.archives import archive, opened


@open_bug("adios2_restart_empties_the_archive", "adios2_next_run_wipes_archive")
def test_adios2_restart_empties_the_archive(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    steps = "; ".join(f"begin; put a 1 0 {hour}; end" for hour in range(3))
    assert adios(f"write s; {steps}; close", Group="archive") == []
    archive(cluster).must()

    first: dict[str, Any] = {} if trigger else {"FirstStep": 3}
    adios("write s; begin; put a 1 0 3; end; close", Group="archive", **first)
    code = archive(cluster).code
    hours = opened().a.values[:, 0].tolist()
    expect(hours[:3] == [0, 1, 2], f"it exits with {code}, and has only the hours {hours}")
