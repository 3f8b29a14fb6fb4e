"""Drawn ADIOS2 programs get the same from the plugin as from BP5. See drawn.cpp.

`SLUICE_SEEDS=1000` tries that many.
"""

import difflib
import os
from pathlib import Path

import pytest

from lab import Lab, expect, run
from lab.adios import ENVIRONMENT, PLUGIN, PREFIX


@pytest.mark.parametrize("ranks", [1, 3])
def test_drawn_programs_read_as_with_bp5(lab: Lab, ranks: int) -> None:
    if not (PLUGIN / "adios2_drawn").exists():
        pytest.skip("the ADIOS2 plugin is not built")
    lab.up()
    mpiexec = [PREFIX / "bin/mpiexec", "--oversubscribe", "--bind-to", "none", "-n", ranks]
    for engine in "BP5", "Plugin":
        words = [PLUGIN / "adios2_drawn", engine, 0, os.environ.get("SLUICE_SEEDS", "30")]
        run(*mpiexec, *words, env=ENVIRONMENT).must()
    for rank in range(ranks):
        wanted, got = (Path(f"{each}.{rank}").read_text().split("\n") for each in ("BP5", "Plugin"))
        assert any("7777" in line for line in wanted)
        expect(got == wanted, "\n".join(list(difflib.unified_diff(wanted, got))[:60]))
