"""`sluice convert --follow` goes on while a running archive gains variables.

A day that lacks 100 arrays gives each a count. It is a race, so the test has 12 rounds.
"""

import subprocess
from pathlib import Path

import numpy as np

import sluice
from lab import PATIENCE, SLUICE, Lab, expect, wait_until
from lab.dated_models import FIELD, TIME

FIELDS = [sluice.Array(f"v{number}", "float32") for number in range(100)]


def put_day(model: sluice.Writer, day: int, fields: list[sluice.Array]) -> None:
    values = {array.name: np.array(day, "float32") for array in fields}
    values |= {"time": np.array(24.0 * day), "a": np.zeros(4, "float32")}
    model.put(day, values, sluice.Declaration([TIME, FIELD, *fields]))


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
