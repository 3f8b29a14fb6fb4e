// The folders of src/core are layers. docs/architecture.md describes them.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

namespace sluice {
namespace {

// Lowest first. The files that are in no folder come last.
constexpr auto kLayers = std::to_array<std::string_view>(
    {"records", "cluster", "streams", "windows", "budget", "catalogs", "steps", "admission",
     "membership", "rules", "recovery", ""});

std::size_t LayerOf(const std::filesystem::path& in_core) {
  return std::ranges::find(kLayers, in_core.parent_path().string()) - kLayers.begin();
}

TEST(Layers, NoFileOfTheCoreIncludesAHigherOne) {
  constexpr std::string_view kInclude = "#include \"core/";
  std::size_t includes = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(SLUICE_CORE)) {
    if (entry.path().extension() != ".h" && entry.path().extension() != ".cpp") continue;
    const std::filesystem::path file = entry.path().lexically_relative(SLUICE_CORE);
    EXPECT_LT(LayerOf(file), kLayers.size()) << file << " is in no layer";
    std::ifstream text(entry.path());
    for (std::string line; std::getline(text, line);) {
      if (!line.starts_with(kInclude)) continue;
      ++includes;
      const std::string header = line.substr(kInclude.size(), line.rfind('"') - kInclude.size());
      EXPECT_LE(LayerOf(header), LayerOf(file)) << file << " includes " << header;
    }
  }
  EXPECT_GT(includes, 100);
}

}  // namespace
}  // namespace sluice
