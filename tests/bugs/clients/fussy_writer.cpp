// `fussy_writer ENGINE CASE` writes the stream "s" and reads it back. It knows nothing of Sluice.
#include <adios2.h>

#include <cfenv>
#include <cmath>
#include <iostream>

int main(int, char** words) {
  const std::string engine = words[1], which = words[2];
  adios2::ADIOS adios;
  adios2::IO out = adios.DeclareIO("out"), in = adios.DeclareIO("in");
  for (adios2::IO io : {out, in}) {
    io.SetEngine(engine);
    io.SetParameters({{"PluginName", "Sluice"},
                      {"PluginLibrary", "sluice_adios2"},
                      {"EndOfStream", "Close"},
                      {"StatsLevel", "0"},
                      {"OpenTimeoutSecs", "5"}});
  }
  if (which == "turn") {
    out.SetParameter("FirstStep", "0");
    adios2::Engine turn = out.Open("s", adios2::Mode::Append);
    turn.Put(out.DefineVariable<double>("ice_mean"), 1.0);
    turn.Close();
    return 0;
  }
  adios2::Engine writer = out.Open("s", adios2::Mode::Write);
  out.DefineAttribute<int>("seed", 42);
  if (which == "unused-variable") out.DefineVariable<double>("t", {4}, {0}, {4});
  if (which == "nan" || which == "number") {
    feenableexcept(FE_INVALID);  // As gfortran's -ffpe-trap=invalid does.
    writer.BeginStep();
    writer.Put(out.DefineVariable<double>("ice_mean"), which == "nan" ? double{NAN} : 1.0);
    writer.EndStep();
    fedisableexcept(FE_INVALID);
  }
  writer.Close();

  adios2::Engine reader = in.Open("s", adios2::Mode::Read);
  while (reader.BeginStep() == adios2::StepStatus::OK) {
    std::cout << "seed " << in.InquireAttribute<int>("seed").Data()[0] << '\n' << std::flush;
    reader.EndStep();
  }
  std::cout << "end" << '\n' << std::flush;
  reader.Close();
}
