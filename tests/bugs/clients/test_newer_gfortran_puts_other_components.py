"""With gfortran 13 or later, a piece of `p => cells%depth` is acknowledged with other components'
bytes.

Trigger: any gfortran that is newer than the tested one, and a pointer or an associate name for a
section of components, or for `z%re`, as a `sluice_piece`. Variants, all seen: a get into such a
piece overwrites the other components. Such a pointer as `shape`, `start`, `dims` or an attribute is
misread, so that tests/bindings/fortran/handed_over.f90 fails five of its checks.
Cause: bindings/fortran/pieces.f90.in and arguments.f90.in. These compilers still index such a
pointer as a packed array inside `select rank`. The guard relies on gfortran 12's `associated` then
being false, and from 13 on it is true.
"""

import os
from pathlib import Path

import pytest

from lab import ROOT, Lab, expect, open_bug, run


@open_bug("newer_gfortran_puts_other_components")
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
