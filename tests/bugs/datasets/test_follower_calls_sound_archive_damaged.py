"""`sluice convert --follow` works beside a running archive.

An archive of daily means has 100 arrays, and then comes a day that lacks them, as when a next leg
writes fewer fields. With no fault at all, the follower stops with exit code 6 and says that
`v15_step_count/0` "is missing", though the archive is sound, and writes no further file. One array
is enough, but then the moment is shorter. The same happens with `TIME_bnds` at an archive's first
row, and in an unreduced archive when a step first lacks an array of unmarked integers.

It is a race, which showed in the first round of 4 runs in 4. The test has up to 12 rounds.

Cause: `Publisher::ShowGrowth` in src/archive/series/publisher.cpp describes a new count in
`.sluice/shown` before it writes its chunk, and readers apply that to the rows that are shown
already. `Conversion::Update` in src/convert/convert.cpp tries again only after `rewound` and
`conflict`.

Rule: a variable is described only once its files exist, and removed only after its description.
Simplest is that readers take the counts and made bounds from the log, which has all that they need.
"""

import subprocess
from pathlib import Path

import numpy as np

import sluice
from lab import PATIENCE, SLUICE, Lab, expect, open_bug, wait_until
from lab.dated_models import FIELD, TIME

FIELDS = [sluice.Array(f"v{number}", "float32") for number in range(100)]


def put_day(model: sluice.Writer, day: int, fields: list[sluice.Array]) -> None:
    values = {array.name: np.array(day, "float32") for array in fields}
    values |= {"time": np.array(24.0 * day), "a": np.zeros(4, "float32")}
    model.put(day, values, sluice.Declaration([TIME, FIELD, *fields]))


@open_bug("follower_calls_sound_archive_damaged", by_chance=True)
def test_follower_calls_sound_archive_damaged(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    for name in (f"s{number}" for number in range(12 if trigger else 3)):
        archive = ["archive", name, "--to", name, "--mean", "day", "--threads", 1]
        archiver = lab.spawn(SLUICE, *archive, stdout=subprocess.DEVNULL)
        with client.writer(name) as model:
            for day in range(3):
                put_day(model, day, FIELDS)
            observer = client.observer(name)
            wait_until(lambda: not observer.steps(), "the first days to be archived")  # noqa: B023
            convert = ["convert", name, "--to", f"{name}.nc", "--per", "day", "--follow"]
            follower = lab.spawn(SLUICE, *convert, "--wait", "10m", stderr=subprocess.PIPE)
            wait_until(Path(f"{name}_2000-01-01.nc").exists, "the first file")
            put_day(model, 3, [] if trigger else FIELDS)
        assert archiver.wait(PATIENCE) == 0
        said = follower.communicate(timeout=PATIENCE)[1].decode()
        expect(follower.returncode == 0, f"{name}'s follower gave {follower.returncode}: {said}")
