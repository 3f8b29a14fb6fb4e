"""Random programs give the same answers and values as with the real library, or an error."""

import json
import os
import subprocess
import sys
from collections.abc import Container
from pathlib import Path

import netCDF4
import pytest
from harness import run
from launching import HERE, LATER, PYTHONS, assert_same, launch, steps_of, stream_of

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

    compared = []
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
            compared.append(seed)
    assert len(compared) > len(got) // 2
    if not keeps_files:
        tame = [seed for seed, is_wild, *_ in got if not is_wild]
        assert_read_alike(program[0], library, compared, wild={*compared} - {*tame})
        assert_read_alike(program[0], library, tame, "sluice:")


def test_drawn_from_archives(client: sluice.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    end = FIRST + (END - FIRST) // 8
    program = [sys.executable, "-B", str(HERE / "drawn.py"), "libnetcdf.so", str(FIRST), str(end)]
    Path("real").mkdir()
    tame = [log[0] for log in map(json.loads, run(*program, cwd="real").splitlines()) if not log[1]]
    for seed in tame:
        launch([*program[:-2], seed, seed + 1], pattern="./*.nc", readers=["--archive", "out"])
        assert not steps_of(client, stream_of(f"{seed}.nc"))
    assert_read_alike(sys.executable, "libnetcdf.so", tame)
    monkeypatch.delenv("SLUICE_CLUSTER")
    assert_read_alike(sys.executable, "libnetcdf.so", tame)


def assert_read_alike(
    python: str, library: object, seeds: list[int], prefix: str = "", wild: Container[int] = ()
) -> None:
    """A wild program may have changed an array's units between records, which is an error."""
    words = []
    for seed in seeds:
        with netCDF4.Dataset(f"real/{seed}.nc") as file:
            # By its stream's name, a file that is one step gains a record axis.
            if not prefix or any(dim.isunlimited() for dim in file.dimensions.values()):
                words.append(f"{seed}:{len(file.variables)}")
    program = [python, "-B", HERE / "drawn_reading.py", library]
    wanted = run(*program, "", *words, cwd="real").splitlines()
    command = [str(word) for word in ("sluice", "run", "--netcdf", "--", *program, prefix, *words)]
    got = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()
    assert words
    for word, own, real in zip(words, got, wanted, strict=True):
        (was_refused, log), (_, real_log) = json.loads(own), json.loads(real)
        assert log == (real_log[: len(log)] if was_refused else real_log), word
        assert not was_refused or int(word.split(":")[0]) in wild, word
