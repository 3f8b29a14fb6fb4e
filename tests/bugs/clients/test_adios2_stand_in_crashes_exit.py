"""A model without MPI exits cleanly, though its stream with no output has attributes.

An attempt to give attributes a step of their own broke that.
"""

from pathlib import Path

import pytest

from lab import Lab, expect, run
from lab.adios import ENVIRONMENT, PLUGIN, PREFIX


def test_adios2_stand_in_crashes_exit(lab: Lab, trigger: bool) -> None:
    if not (PLUGIN / "adios2_calls").exists():
        pytest.skip("the ADIOS2 plugin is not built")
    lab.up()
    model, libraries = lab.folder / "idle_stream", (PREFIX / "lib").resolve()
    link = (f"-L{libraries}", "-ladios2_cxx", f"-Wl,-rpath,{libraries},--allow-shlib-undefined")
    source = Path(__file__).with_name("idle_stream.cpp")
    run("c++", source, f"-I{PREFIX}/include", "-o", model, *link).must()
    ended = run(model, env=ENVIRONMENT | {"SLUICE_PACKING": "on" if trigger else "off"})
    expect(ended.code == 0, f"the model ended with {ended.code}")
