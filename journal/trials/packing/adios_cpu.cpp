// What a step of one ADIOS2 rank costs in core-seconds, against a running cluster of 512 MiB nodes.
// Usage: adios_cpu STREAM FIELD.npy|noise. See ../../early-puts.md.
#include <adios2.h>

#include <algorithm>
#include <cstdio>
#include <ctime>
#include <fstream>
#include <random>

int main(int /*count*/, char** words) {
  constexpr std::size_t kRow = 256, kRows = 1024, kArrays = 32, kSteps = 8;
  std::vector<std::uint32_t> bits(kRow * kRows);
  std::generate(bits.begin(), bits.end(), std::mt19937());
  std::ifstream(words[2]).ignore(128).read(reinterpret_cast<char*>(bits.data()), 4 * bits.size());

  adios2::ADIOS adios;
  adios2::IO io = adios.DeclareIO("io");
  io.SetEngine("Plugin");
  io.SetParameters("PluginName=Sluice,PluginLibrary=sluice_adios2");
  adios2::Engine engine = io.Open(words[1], adios2::Mode::Write);
  std::vector<adios2::Variable<float>> arrays;
  while (arrays.size() < kArrays) {
    const std::string name = "a" + std::to_string(arrays.size());
    arrays.push_back(io.DefineVariable<float>(name, {kRows, kRow}, {0, 0}, {kRows, kRow}));
  }
  for (std::size_t step = 0; step < kSteps; ++step) {
    const std::clock_t began = std::clock();
    engine.BeginStep();
    for (auto& array : arrays) engine.Put(array, reinterpret_cast<const float*>(bits.data()));
    engine.EndStep();
    std::printf("%.3f\n", 1e9 * (std::clock() - began) / CLOCKS_PER_SEC / (4 * bits.size() * kArrays));
    std::fflush(stdout);
    std::getchar();  // Until the step is released, since a backlog is packed.
  }
  engine.Close();
}
