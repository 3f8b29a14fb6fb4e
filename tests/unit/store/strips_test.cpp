// Packed fragments whose rows are cut into strips, and what nodes gather from them.
#include <gtest/gtest.h>

#include <random>

#include "packing/packed_fragment.h"
#include "packing/unaligned.h"
#include "store/reply_plan.h"
#include "unit/packing/sample_fields.h"

namespace sluice::store {
namespace {

using packing::PackedFragment;
using packing::Stretch;
using packing::UnpackedFragment;
using Part = wire::ReadSelection::Part;

// Half of its bits are noise, so no two places are alike.
Bytes Quiet(std::size_t bytes, std::mt19937_64& random) {
  Bytes raw(bytes + 8);
  for (std::size_t at = 0; at < bytes; at += 8)
    packing::Store(&raw[at], random() & 0x0F0F'0F0F'0F0F'0F0FU);
  raw.resize(bytes);
  return raw;
}

Bytes Packed(ByteView raw, const std::vector<Stretch>& stretches) {
  Bytes work(packing::kWorkBytes);
  Bytes packed(raw.size() + kBlockBytes);
  packed.resize(packing::PackFragment(raw, stretches, work, packed));
  return packed;
}

std::optional<Bytes> Gathered(ByteView fragment, bool packed, const std::vector<Part>& parts,
                              const std::vector<wire::ReadSelection::Elements>& summarized = {}) {
  const wire::DataRequest request{1, wire::ReadSelection{{}, parts, {}, packed, summarized}};
  const ReplyPlan plan = PlanReply(request, fragment.size()).value();
  Bytes reply(plan.reply_bytes());
  return BuildReply(request, plan, fragment, reply) ? std::optional(reply) : std::nullopt;
}

// Runs that mostly keep to some columns of rows of `pitch` bytes, and may begin before the
// fragment.
Part DrawPart(std::int64_t pitch, std::int64_t bytes, std::mt19937_64& random) {
  const auto below = [&](std::int64_t end) { return static_cast<std::int64_t>(random() % end); };
  while (true) {
    geometry::Strided pattern{below(bytes) - below(bytes / 2),
                              1 + random() % (below(9) > 0 ? 9 : 900)};
    auto extent = static_cast<std::int64_t>(pattern.run_bytes);
    for (std::int64_t axes = below(4); axes > 0; --axes) {
      const std::int64_t unit = below(3) > 0 ? pitch : 1;
      const std::int64_t stride = (extent + unit - 1) / unit * unit + below(3) * unit;
      const std::int64_t count = 1 + below(unit == 1 ? 4 : 200);
      pattern.axes.insert(pattern.axes.begin(), {static_cast<std::uint64_t>(count), stride});
      extent += (count - 1) * stride;
    }
    const std::uint64_t from = pattern.PositionsBefore(0) + below(2) * below(5);
    const std::uint64_t to = pattern.PositionsBefore(bytes);
    if (from < to && to - from < 64 * kKiB) return {pattern, from, to};
  }
}

TEST(Strips, AnySelectionIsTheSameAsFromTheRawFragment) {
  int with_bands = 0;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    std::mt19937_64 random(seed);
    constexpr std::array kRows{47U, 48U, 64U, 100U, 127U, 128U, 1016U, 4096U, 8193U, 32768U};
    constexpr std::array kTypes{DType::kUint8, DType::kFloat32, DType::kFloat64,
                                DType::kComplex128};
    const packing::Grid grid{kTypes.at(seed % 4), kRows.at(random() % kRows.size()), random() % 40};
    const std::vector<Stretch> stretches{{grid, 60 * kKiB + random() % (300 * kKiB), random()},
                                         {grid, 1 + random() % (80 * kKiB)}};
    const Bytes raw = Quiet(stretches[0].bytes + stretches[1].bytes, random);
    const Bytes packed = Packed(raw, stretches);
    with_bands += packed.at(0) == std::byte{2} ? 1 : 0;
    for (int read = 0; read < 12; ++read) {
      std::vector<Part> parts(1 + read % 2);
      for (Part& part : parts) part = DrawPart(grid.row * SizeOf(grid.dtype), raw.size(), random);
      ASSERT_EQ(Gathered(packed, true, parts), Gathered(raw, false, parts)) << seed;
    }
    ASSERT_EQ(UnpackedFragment(packed), raw) << seed;
  }
  EXPECT_GT(with_bands, 30);
}

// Picks some of the indices along one axis, if it has any. It may then be empty.
Part WithPicks(Part part, std::int64_t bytes, std::mt19937_64& random) {
  if (part.pattern.axes.empty()) return part;
  geometry::Strided::Axis& axis = part.pattern.axes[random() % part.pattern.axes.size()];
  const auto first = static_cast<std::int64_t>(random() % 5);
  std::vector<std::int64_t> picks{first};
  for (std::int64_t index = 1; std::cmp_less(index, axis.count); ++index) {
    if (random() % 3 == 0) picks.push_back(first + index);
  }
  axis.count = picks.size();
  axis.picks = geometry::Picks(std::move(picks));
  return {part.pattern, part.pattern.PositionsBefore(0), part.pattern.PositionsBefore(bytes)};
}

// A strip that is wrongly turned down would leave the bytes of the seed before.
TEST(Strips, SoAreIndexListsAndSummaries) {
  for (std::uint64_t seed = 0; seed < 32; ++seed) {
    std::mt19937_64 random(seed);
    const packing::Grid grid{static_cast<DType>(seed % 16), 48 + random() % 700, random() % 40};
    const Stretch stretch{grid, 70 * kKiB + random() % (200 * kKiB), random()};
    const Bytes raw = Quiet(stretch.bytes, random);
    const Bytes packed = Packed(raw, {stretch});
    const auto bytes = static_cast<std::int64_t>(raw.size());
    const auto pitch = static_cast<std::int64_t>(grid.row * SizeOf(grid.dtype));
    // Of integers, whose sums are exact however they are cut.
    const std::vector<wire::ReadSelection::Elements> summarized{{DType::kInt16}};
    for (int read = 0; read < 12; ++read) {
      Part part = DrawPart(pitch, bytes, random);
      if (read % 4 == 0) {  // Scattered columns of every row.
        const std::int64_t step = 4 + static_cast<std::int64_t>(random() % 40);
        part.pattern = {-static_cast<std::int64_t>(random() % pitch),
                        2,
                        {{static_cast<std::uint64_t>(bytes / pitch), pitch},
                         {1 + random() % (pitch / step), step}}};
      }
      part = WithPicks(part, bytes, random);
      if (part.from + 2 >= part.to) continue;
      part.to -= 1 - part.to % 2;  // It ends within an element, so all of its summary is defined.
      const std::vector<Part> parts{part};
      ASSERT_EQ(Gathered(packed, true, parts), Gathered(raw, false, parts)) << seed;
      ASSERT_EQ(Gathered(packed, true, parts, summarized), Gathered(raw, false, parts, summarized));
    }
  }
}

TEST(Strips, AColumnNeedsOnlyItsOwn) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc*): the test is the same each time
  constexpr std::int64_t kPitch = 512;
  const Bytes raw = Quiet(512 * kPitch, random);
  Bytes packed = Packed(raw, {{{DType::kUint32, kPitch / 4}, raw.size()}});
  packed[8 + 2 * 16 + 8] ^= std::byte{1};  // The checksum of the second strip of four.
  for (const std::int64_t column : {0, 31, 32, 63, 64, 127}) {
    const std::vector<Part> parts{{{4 * column, 4, {{512, kPitch}}}, 0, 2 * kKiB}};
    EXPECT_EQ(Gathered(packed, true, parts),
              column / 32 == 1 ? std::nullopt : Gathered(raw, false, parts));
  }
}

// It is stored, so this must unpack for ever: rows of 5 bytes from the fourth on, in two raw
// strips.
Bytes WrittenByHand() {
  Bytes stored;
  const auto add = [&]<class Number>(std::initializer_list<Number> numbers) {
    std::ranges::copy(std::as_bytes(std::span(numbers)), std::back_inserter(stored));
  };
  const std::initializer_list<std::uint8_t> left{2, 3, 7};
  const std::initializer_list<std::uint8_t> right{0, 1, 4, 5, 6};
  add({2, 3, 8, 0});
  add.operator()<std::uint16_t>({5, 3, 1, 2});
  for (const auto strip : {left, right}) {
    add({static_cast<int>(strip.size()), static_cast<int>(strip.size())});
    add({ChecksumOf(std::as_bytes(std::span(strip)))});
  }
  add(left);
  add(right);
  return stored;
}

TEST(Strips, AreStoredAsDocumented) {
  const Bytes raw = UnpackedFragment(WrittenByHand()).value();
  ASSERT_EQ(raw.size(), 8);
  EXPECT_EQ(packing::Load<std::uint64_t>(raw.data()), 0x0706'0504'0302'0100U);
}

TEST(Strips, ADamagedDirectoryIsRefusedOrStaysInBounds) {
  const Bytes sound = WrittenByHand();
  int refused = 0;
  for (std::size_t at = 0; at < 32; ++at) {
    for (const int value : {0, 1, 2, 3, 4, 5, 8, 255}) {
      Bytes damaged = sound;
      damaged[at] = static_cast<std::byte>(value);
      const std::optional<Bytes> raw = UnpackedFragment(damaged);
      refused += raw ? 0 : 1;
      EXPECT_TRUE(!raw || raw->size() == PackedFragment::Open(damaged).value().span());
    }
  }
  EXPECT_GT(refused, 200);
}

}  // namespace
}  // namespace sluice::store
