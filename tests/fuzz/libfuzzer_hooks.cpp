// sluice_fuzz                                  lists the targets
// sluice_fuzz --TARGET [-FLAG=...] FOLDER      writes the corpus there, and fuzzes from it
// sluice_fuzz --TARGET FILE                    runs one input again
#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "fuzz/target.h"

namespace sluice::fuzz {
namespace {

FuzzTarget chosen;  // NOLINT(bugprone-throwing-static-initialization)

void Save(const std::vector<Bytes>& inputs, const std::filesystem::path& folder) {
  for (const Bytes& input : inputs) {
    const std::string_view text(reinterpret_cast<const char*>(input.data()), input.size());
    std::ofstream(folder / fmt::format("seed-{:x}", std::hash<std::string_view>()(text))) << text;
  }
}

void Choose(std::span<char*> arguments) {
  for (const FuzzTarget& target : AllTargets()) {
    if (arguments.size() == 1) fmt::print("{}\n", target.name);
    if (arguments.size() > 1 && arguments[1] == "--" + target.name) chosen = target;
  }
  if (arguments.size() == 1) std::exit(0);
  Check(!chosen.name.empty(), "the first argument names a target");
  if (!std::filesystem::is_directory(arguments.back())) return;
  const auto [sound, refused] = chosen.corpus();
  Save(sound, arguments.back());
  Save(refused, arguments.back());
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

std::size_t LLVMFuzzerMutate(std::byte* data, std::size_t size, std::size_t max_size);

int LLVMFuzzerInitialize(const int* argc, char*** argv) {
  Choose({*argv, *argv + *argc});
  return 0;
}

int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  chosen.accepts({data, size});
  return 0;
}

// Mostly a field, and otherwise bytes: those test the decoder, and use libFuzzer's comparisons.
std::size_t LLVMFuzzerCustomMutator(std::byte* data, std::size_t size, std::size_t max_size,
                                    unsigned seed) {
  const Bytes changed = seed % 4 != 0 ? chosen.mutate({data, size}, seed) : Bytes();
  if (changed.empty() || changed.size() > max_size) return LLVMFuzzerMutate(data, size, max_size);
  std::ranges::copy(changed, data);
  return changed.size();
}
}
#pragma GCC visibility pop

}  // namespace sluice::fuzz
