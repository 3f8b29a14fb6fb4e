#include "harness/rank_memory.h"

#include <gtest/gtest.h>

#include "bench/sample.h"
#include "support/results.h"

namespace sluice::bench {
namespace {

// Where two tiles of the first array, and one of the second, begin.
std::vector<std::ptrdiff_t> TileOffsets(std::string_view changes) {
  const RankMemory memory =
      test::Must(RankMemory::Allocate(test::Must(ParseWorkload(Sample(changes))),
                                      {{.array = 0, .view = {.box = {{0, 0, 0}, {1, 4, 16}}}},
                                       {.array = 0, .view = {.box = {{1, 0, 0}, {1, 4, 16}}}},
                                       {.array = 1, .view = {.box = {{0, 0}, {4, 16}}}}},
                                      {}));
  std::vector<std::ptrdiff_t> offsets;
  for (const Tile& tile : memory.tiles()) {
    offsets.push_back(tile.view.data - memory.tiles().front().view.data);
  }
  return offsets;
}

TEST(RankMemory, ArraysShareMemoryOnlyIfTheWorkloadReusesIt) {
  EXPECT_EQ(TileOffsets("{}"), (std::vector<std::ptrdiff_t>{0, 256, 512}));
  EXPECT_EQ(TileOffsets(R"({"reuse_memory": true})"), (std::vector<std::ptrdiff_t>{0, 256, 0}));
}

}  // namespace
}  // namespace sluice::bench
