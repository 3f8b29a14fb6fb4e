// Puts the values 1.5 and 2.5 through ADIOS2: as long double with an argument, and otherwise as
// double.
#include <adios2.h>
#include <mpi.h>

template <class T>
void Write() {
  adios2::ADIOS adios(MPI_COMM_WORLD);
  adios2::IO io = adios.DeclareIO("io");
  io.SetEngine("Plugin");
  io.SetParameters(
      {{"PluginName", "Sluice"}, {"PluginLibrary", "sluice_adios2"}, {"EndOfStream", "Close"}});
  const T values[]{1.5, 2.5};
  adios2::Engine engine = io.Open("s", adios2::Mode::Write);
  engine.BeginStep();
  engine.Put(io.DefineVariable<T>("t", {2}, {0}, {2}), values);
  engine.EndStep();
  engine.Close();
}

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  count > 1 ? Write<long double>() : Write<double>();
  MPI_Finalize();
}
