// A model that writes two steps, and has work to do as it exits. It waits for a line at each pause.
#include <adios2.h>

#include <cstdlib>
#include <iostream>

namespace {

void Pause(const char* words) {
  std::cout << words << '\n' << std::flush;
  std::cin.get();
}

void Write() {
  adios2::ADIOS adios;
  adios2::IO io = adios.DeclareIO("io");
  io.SetEngine("Plugin");
  io.SetParameters(
      {{"PluginName", "Sluice"}, {"PluginLibrary", "sluice_adios2"}, {"EndOfStream", "Close"}});
  auto x = io.DefineVariable<double>("x", {1}, {0}, {1});
  adios2::Engine engine = io.Open("s", adios2::Mode::Write);
  for (const double step : {0.0, 1.0}) {
    engine.BeginStep();
    engine.Put(x, &step);
    engine.EndStep();
    if (step == 0) Pause("put");
  }
  engine.Close();
}

}  // namespace

int main() {
  std::atexit([] { Pause("closed"); });  // As a profiler or a log does.
  Write();
}
