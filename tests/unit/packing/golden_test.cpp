// Packed blocks are stored, so those of golden/blocks-1.txt must unpack for ever. Never write that
// file again. Each line has the seed of a sample block, its greatest size, and what it was packed
// to.
#include <gtest/gtest.h>

#include <fstream>
#include <set>

#include "base/checksum.h"
#include "packing/section.h"
#include "unit/packing/sample_blocks.h"

namespace sluice::packing {
namespace {

TEST(GoldenBlocks, StillUnpack) {
  std::ifstream file(SLUICE_GOLDEN "/blocks-1.txt");
  std::set<std::pair<std::string_view, int>> cases;
  std::uint64_t seed = 0;
  std::size_t most_bytes = 0;
  for (std::string hex; file >> seed >> most_bytes >> hex;) {
    Bytes packed;
    for (std::size_t at = 0; at < hex.size(); at += 2) {
      packed.push_back(std::byte(std::stoi(hex.substr(at, 2), nullptr, 16)));
    }
    const Bytes expected = SampleBlockOf(seed, most_bytes).raw;
    for (const Kernels* kernels : UsableKernels()) {
      Bytes raw(expected.size());
      EXPECT_TRUE(UnpackBlock(packed, raw, *kernels) && raw == expected) << seed;
    }
    const auto head = Load<SectionHead>(&packed[1]);
    cases.insert({{"type", int(packed[0])},
                  {"fills", head.fills},
                  {"aligned", head.aligned},
                  {"levels", head.level > 0},
                  {"rows", head.row_order},
                  {"columns", head.column_order}});
  }
  EXPECT_EQ(cases.size(), 12 + (kMaxFills + 1) + 2 + 2 + kRowOrders + kColumnOrders);
}

// The packer may choose otherwise in a later release, and this number then changes.
TEST(GoldenBlocks, ArePackedAlikeOnEveryHost) {
  Checksum all = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) all += ChecksumOf(SampleBlockOf(seed).Packed());
  EXPECT_EQ(all, 5034640068546303623U);
}

}  // namespace
}  // namespace sluice::packing
