// Packed blocks and fragments are stored, so those in golden/ must unpack for ever. Never write its
// files again. A line of blocks-1.txt has the seed of a sample block and its greatest size, and one
// of fragments-2.txt has a sample field's stretch. Then comes what it was packed to.
#include <gtest/gtest.h>

#include <fstream>
#include <set>

#include "base/checksum.h"
#include "packing/section.h"
#include "unit/packing/sample_fields.h"

namespace sluice::packing {
namespace {

Bytes FromGoldenHex(const std::string& hex) {
  Bytes bytes;
  for (std::size_t at = 0; at < hex.size(); at += 2) {
    bytes.push_back(std::byte(std::stoi(hex.substr(at, 2), nullptr, 16)));
  }
  return bytes;
}

TEST(GoldenBlocks, StillUnpack) {
  std::ifstream file(SLUICE_GOLDEN "/blocks-1.txt");
  std::set<std::pair<std::string_view, int>> cases;
  std::uint64_t seed = 0;
  std::size_t most_bytes = 0;
  for (std::string hex; file >> seed >> most_bytes >> hex;) {
    const Bytes packed = FromGoldenHex(hex);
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

TEST(GoldenFragments, StillUnpack) {
  std::ifstream file(SLUICE_GOLDEN "/fragments-2.txt");
  int lines = 0;
  int dtype = 0;
  Stretch stretch;
  auto& [grid, bytes, before] = stretch;
  for (std::string hex; file >> dtype >> grid.row >> grid.rows >> bytes >> before >> hex;) {
    grid.dtype = static_cast<DType>(dtype);
    const Bytes packed = FromGoldenHex(hex);
    EXPECT_EQ(packed.at(0), std::byte{2}) << lines;
    EXPECT_TRUE(UnpackedFragment(packed) == SampleField(stretch, 1)) << lines;
    ++lines;
  }
  EXPECT_EQ(lines, 6);
}

// A put that must send a fragment again packs it again, and the parity is of the first time.
TEST(GoldenFragments, ArePackedAlikeOnEveryHostAndEveryTime) {
  Checksum all = 0;
  for (std::uint64_t number = 0; number < 64; ++number) {
    const Stretch stretch{{static_cast<DType>(number % 16), 48 + 5 * number, 1 + number % 9 * 7},
                          70 * kKiB + 3'001 * number,
                          1'237 * number};
    const Bytes raw = SampleField(stretch, 7 + number % 5);
    const Bytes packed = PackedField(raw, stretch);
    EXPECT_TRUE(PackedField(raw, stretch, std::byte{0xA5}) == packed) << number;
    EXPECT_TRUE(UnpackedFragment(packed) == raw) << number;
    all += ChecksumOf(packed);
  }
  EXPECT_EQ(all, 16565482782997423388U);
}

// Strips may be of any width, and the sums between short rows have a way for each.
TEST(GoldenFragments, RowsOfEveryLengthAreAlikeInAllKernels) {
  for (std::uint64_t row = 1; row <= 81; ++row) {
    for (const DType dtype : {DType::kInt16, DType::kFloat32, DType::kFloat64, DType::kComplex64}) {
      const Stretch stretch{{dtype, row, 1 + row % 4 * 9}, (1000 + row) * SizeOf(dtype)};
      const SampleBlock block{stretch.grid, SampleField(stretch, row % 3 == 0 ? 10 : 7)};
      const Bytes packed = block.Packed();
      ASSERT_FALSE(packed.empty()) << row;
      for (const Kernels* kernels : UsableKernels()) {
        Bytes raw(block.raw.size());
        EXPECT_TRUE(block.Packed(*kernels) == packed) << row;
        EXPECT_TRUE(UnpackBlock(packed, raw, *kernels) && raw == block.raw) << row;
      }
    }
  }
}

}  // namespace
}  // namespace sluice::packing
