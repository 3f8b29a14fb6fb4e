// A model without MPI. It puts a field to "ocean", and ends before the first output of "s" is due.
#include <adios2.h>

#include <numeric>

int main() {
  adios2::ADIOS adios;
  adios2::IO ocean = adios.DeclareIO("ocean"), stations = adios.DeclareIO("stations");
  for (adios2::IO io : {ocean, stations}) {
    io.SetEngine("Plugin");
    io.SetParameters(
        {{"PluginName", "Sluice"}, {"PluginLibrary", "sluice_adios2"}, {"EndOfStream", "Exit"}});
  }
  std::vector<double> values(1 << 17);
  std::iota(values.begin(), values.end(), 0);
  stations.DefineAttribute<std::string>("a", "set");
  stations.DefineAttribute("longitudes", values.data(), 1500);
  stations.DefineVariable<double>("t");
  adios2::Engine idle = stations.Open("s", adios2::Mode::Write);
  adios2::Engine busy = ocean.Open("ocean", adios2::Mode::Write);
  busy.Put(ocean.DefineVariable<double>("t", {values.size()}, {0}, {values.size()}), values.data());
  busy.Close();
  idle.Close();
}
