"""An ADIOS2 variable with more axes than the limit of 8 (docs/limits.md) gives an exception."""

from pathlib import Path

import pytest

from lab import Lab, expect, run
from lab.adios import ENVIRONMENT, PLUGIN, PREFIX

MODEL = """
#include <adios2.h>

#include <iostream>

int main(int, char** words) {
  adios2::ADIOS adios;
  adios2::IO io = adios.DeclareIO("out");
  io.SetEngine("Plugin");
  io.SetParameters({{"PluginName", "Sluice"}, {"PluginLibrary", "sluice_adios2"}});
  io.SetParameter("EndOfStream", "Close");
  const adios2::Dims shape(std::stoul(words[1]), 2), start(shape.size(), 0);
  const std::vector<double> values(1U << shape.size(), 1.0);
  adios2::Engine writer = io.Open("s", adios2::Mode::Write);
  try {
    writer.BeginStep();
    writer.Put(io.DefineVariable<double>("psi", shape, start, shape), values.data());
    writer.EndStep();
    writer.Close();
  } catch (const std::exception& error) {
    std::cout << "caught: " << error.what() << std::endl;
  }
}
"""


@pytest.mark.skipif(not (PLUGIN / "adios2_calls").exists(), reason="the plugin is not built")
def test_adios2_nine_axes_abort_the_model(lab: Lab, trigger: bool) -> None:
    lab.up()
    Path("model.cpp").write_text(MODEL)
    libraries = (PREFIX / "lib").resolve()
    link = (f"-L{libraries}", "-ladios2_cxx", f"-Wl,-rpath,{libraries},--allow-shlib-undefined")
    run("c++", "-std=c++17", "model.cpp", f"-I{PREFIX}/include", "-o", "model", *link).must()

    ended = run("./model", 9 if trigger else 8, env=ENVIRONMENT)

    expect(ended.code == 0 and ("axes" in ended.text) == trigger, ended)
