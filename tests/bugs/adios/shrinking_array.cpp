// An ADIOS2 program for the stream "s". With `write`, it puts an array that shrinks, and sets each
// shape after the put. With `read`, it prints the array of each step.
#include <adios2.h>
#include <mpi.h>

#include <iostream>
#include <string>
#include <vector>

namespace {

void Write(adios2::IO io) {
  const std::vector<double> values{1, 2, 3, 4};
  auto x = io.DefineVariable<double>("x", {4}, {0}, {4});
  adios2::Engine engine = io.Open("s", adios2::Mode::Write);
  for (const std::size_t length : {4, 2}) {
    engine.BeginStep();
    x.SetSelection({{0}, {length}});
    engine.Put(x, values.data());
    x.SetShape({length});
    engine.EndStep();
  }
  engine.Close();
}

void Read(adios2::IO io) {
  adios2::Engine engine = io.Open("s", adios2::Mode::Read);
  while (engine.BeginStep() == adios2::StepStatus::OK) {
    std::vector<double> values;
    engine.Get(io.InquireVariable<double>("x"), values);
    engine.EndStep();
    for (const double value : values) std::cout << value << ';';
    std::cout << '\n';
  }
  engine.Close();
}

}  // namespace

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  {
    adios2::ADIOS adios(MPI_COMM_WORLD);
    adios2::IO io = adios.DeclareIO("io");
    io.SetEngine("Plugin");
    io.SetParameters({{"PluginName", "Sluice"}, {"PluginLibrary", "sluice_adios2"}});
    std::string(arguments[1]) == "write" ? Write(io) : Read(io);
  }
  MPI_Finalize();
}
