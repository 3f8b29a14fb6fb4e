"""Random programs give the same answers and values as with the real library, or an error."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from harness import run
from launching import HERE, LATER, PYTHONS, assert_same, steps_of, stream_of

import sluice

pytest_plugins = ["launch_fixtures"]

# $SLUICE_SEEDS=FIRST,END tries others.
FIRST, END = map(int, os.environ.get("SLUICE_SEEDS", "0,120").split(","))


@pytest.mark.parametrize("python", PYTHONS)
@pytest.mark.parametrize("keeps_files", [False, True])
def test_drawn(client: sluice.Client, python: Path, keeps_files: bool) -> None:
    library = "libnetcdf.so" if python == Path(sys.executable) else LATER / "lib" / "libnetcdf.so"
    end = FIRST + (END - FIRST) // 4 if keeps_files else END
    program = [str(word) for word in (python, "-B", HERE / "drawn.py", library, FIRST, end)]
    Path("real").mkdir()
    wanted = [json.loads(line) for line in run(*program, cwd="real").splitlines()]
    options = ["--netcdf", "./*.nc", "--consumers", "test", *["--keep-files"] * keeps_files]
    ended = subprocess.run(
        ["sluice", "run", *options, "--", *program], capture_output=True, text=True, check=False
    )
    got = [json.loads(line) for line in ended.stdout.splitlines()]
    assert len(got) == len(wanted), ended.stderr

    compared = 0
    for (seed, is_wild, was_refused, log), (*_, real_log) in zip(got, wanted, strict=True):
        print("seed", seed)
        said = [line for line in ended.stderr.splitlines() if f"/{seed}.nc'" in line]
        assert log == real_log[: len(log)], said
        if was_refused or any("changed its attributes" in line for line in said):
            assert is_wild, said
            assert said
            assert ended.returncode == 1 or "must be read from there" in str(said)
        elif not any("had no record" in line for line in said):
            assert_same(steps_of(client, stream_of(f"{seed}.nc")), f"real/{seed}.nc")
            if keeps_files:
                assert_same(steps_of(client, stream_of(f"{seed}.nc")), f"{seed}.nc")
            compared += 1
    assert compared > len(got) // 2
