"""With the newest gfortran, a piece of `p => cells%depth` has the depths."""

import os
from pathlib import Path

import pytest

from lab import ROOT, Lab, expect, run


def test_newer_gfortran_puts_other_components(
    lab: Lab, trigger: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    compiler = ROOT / "build/deps/gfortran/bin/gfortran"
    if not compiler.exists():
        pytest.skip("scripts/set-up.sh has not installed the newest gfortran")
    (lab.folder / "bin").mkdir()
    (lab.folder / "bin/gfortran").symlink_to(compiler)
    monkeypatch.setenv("PATH", str(lab.folder / "bin"), prepend=os.pathsep)
    model = lab.compile(Path(__file__).with_name("components.f90"), "-Wl,--allow-shlib-undefined")
    cluster = lab.up()

    said = run(model, "components" if trigger else "copy").must().text.strip()
    assert said == "saved" or trigger
    if said != "refused":
        got = cluster.connect().reader("s", "g").next()["depth"][:].tolist()
        expect(got == [1, 2, 3, 4], f"the program had [1, 2, 3, 4], and its reader gets {got}")
