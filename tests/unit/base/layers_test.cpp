// The folders of src/core, src/transfer and src/client are layers. src/README.md describes
// them.
#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>
#include <vector>

namespace sluice {
namespace {

// `layers` has the lowest first. The files that are in no folder come last.
void ExpectLayers(const std::string& library, std::vector<std::string_view> layers) {
  layers.emplace_back("");
  const auto layer_of = [&](const std::filesystem::path& in_library) -> std::size_t {
    return std::ranges::find(layers, in_library.parent_path().string()) - layers.begin();
  };
  const std::filesystem::path root = std::filesystem::path(SLUICE_SOURCES) / library;
  const std::string include = "#include \"" + library + "/";
  std::size_t includes = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(root)) {
    if (entry.path().extension() != ".h" && entry.path().extension() != ".cpp") continue;
    const std::filesystem::path file = entry.path().lexically_relative(root);
    EXPECT_LT(layer_of(file), layers.size()) << file << " is in no layer";
    std::ifstream text(entry.path());
    for (std::string line; std::getline(text, line);) {
      if (!line.starts_with(include)) continue;
      ++includes;
      const std::string header = line.substr(include.size(), line.rfind('"') - include.size());
      EXPECT_LE(layer_of(header), layer_of(file)) << file << " includes " << header;
    }
  }
  EXPECT_GT(includes, 100);
}

TEST(Layers, NoFileOfTheCoreIncludesAHigherOne) {
  ExpectLayers("core", {"records", "cluster", "streams", "windows", "budget", "catalogs", "steps",
                        "admission", "membership", "rules", "recovery"});
}

TEST(Layers, NoFileOfTheDataPathIncludesAHigherOne) {
  ExpectLayers("transfer", {"jobs", "memory", "flow", "links", "stripes", "combining"});
}

TEST(Layers, NoFileOfTheClientIncludesAHigherOne) {
  ExpectLayers("client", {"waiting", "gateway", "carriers", "pieces", "lists", "states", "tables",
                          "writing", "reading", "administration"});
}

}  // namespace
}  // namespace sluice
