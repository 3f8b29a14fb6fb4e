// What thin reads and summaries move, and that they are right from memory, flash and parity.
#include <cmath>
#include <numeric>

#include "summary/total.h"
#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

// Floats that follow three stray bytes, so that every fragment ends inside one.
class ThinReads : public testing::TestWithParam<Packing> {
 protected:
  static constexpr std::int64_t kStrayBytes = 3;
  static constexpr std::int64_t kCount = 400'000;
  static constexpr float kMark = -999;

  ThinReads() : rig_({.policy = {.data = 3}}), values_(kCount), bytes_(kStrayBytes) {
    for (float& value : values_) {
      value = 280 + static_cast<float>(rng().Below(4096)) / 1024;
      if (rng().Below(1000) == 0) value = rng().OneOf({kMark, std::nanf("")});
    }
    values_[(rig_.path().StripingFor(kStrayBytes + 4 * kCount)->fragment_bytes - kStrayBytes) / 4] =
        7;
    std::ranges::copy(std::as_bytes(std::span(values_)), std::back_inserter(bytes_));
    PutJob job{.generation = kGeneration, .packing = GetParam()};
    job.parts = {{.base = bytes_.data(), .pattern = {.run_bytes = kStrayBytes}},
                 {.base = &bytes_[kStrayBytes],
                  .pattern = {.run_bytes = 4 * kCount},
                  .grid = {DType::kFloat32, 1000}}};
    placement_ = rig_.Put(job).value().placement;
    EXPECT_EQ(placement_.IsPacked(0), GetParam() == Packing::kAlways);
  }

  sim::Rng& rng() { return rig_.world().rng(); }

  geometry::Strided Scattered(std::int64_t run, std::uint64_t per_thousand) {
    std::vector<std::int64_t> picks;
    for (std::int64_t at = 0; at < kCount; ++at) {
      if (rng().Below(1000) < per_thousand) picks.push_back(at);
    }
    geometry::Strided pattern{kStrayBytes, static_cast<std::uint64_t>(run)};
    pattern.Repeat(geometry::Choice::Of(geometry::Picks(picks)), run);
    return pattern;
  }

  // The most that any of them moved for each byte that it returned.
  double ReadThinly() {
    double worst = 0;
    for (const geometry::Strided& source :
         {geometry::Strided{kStrayBytes, 4, {{50, 32'000}, {125, 32}}},
          geometry::Strided{kStrayBytes, 4, {{kCount / 2, 8}}}, geometry::Strided{5000, 1000},
          Scattered(4, 2), Scattered(4, 600), Scattered(1, 500)}) {
      Bytes expected(source.bytes());
      geometry::Gather(bytes_.data(), source, 0, expected);
      Bytes got(source.bytes());
      const std::uint64_t before = rig_.BytesSentByNodes();
      const Status read = rig_.Get(
          {kGeneration, {placement_}, {{0, source, got.data(), {.run_bytes = got.size()}}}});
      EXPECT_TRUE(Holds(read.map([&] { return got; }), expected));
      worst = std::max(worst, static_cast<double>(rig_.BytesSentByNodes() - before) /
                                  static_cast<double>(got.size()));
    }
    return worst;
  }

  // The bytes that it moved.
  std::uint64_t Summarize() {
    summary::Total total({.dtype = DType::kFloat32, .fill = FillValue(kMark)}, true);
    const geometry::Strided all{kStrayBytes, 4 * kCount};
    const std::uint64_t before = rig_.BytesSentByNodes();
    EXPECT_TRUE(
        rig_.Get({kGeneration, {placement_}, {{.source = all, .target = all, .total = &total}}}));
    std::vector<float> known = values_;
    std::erase_if(known, [](float value) { return std::isnan(value) || value == kMark; });
    const Statistics found = total.Finish();
    EXPECT_EQ(found.count, known.size());
    EXPECT_EQ(found.minimum, 7) << "two fragments share that one";
    EXPECT_EQ(found.maximum, std::ranges::max(known));
    EXPECT_DOUBLE_EQ(found.mean, std::accumulate(known.begin(), known.end(), 0.0) /
                                     static_cast<double>(known.size()));
    EXPECT_EQ(found.mean, first_mean_.emplace(first_mean_.value_or(found.mean)));
    return rig_.BytesSentByNodes() - before;
  }

  Rig rig_;
  std::vector<float> values_;
  Bytes bytes_;
  Placement placement_;
  std::optional<double> first_mean_;
};
INSTANTIATE_TEST_SUITE_P(RawAndPacked, ThinReads,
                         testing::Values(Packing::kNever, Packing::kAlways));

TEST_P(ThinReads, CostTheirOwnBytesAndAreRightFromParity) {
  EXPECT_LE(ReadThinly(), 1.25);
  rig_.SpillAll();
  EXPECT_LE(ReadThinly(), 1.25);
  rig_.Crash(placement_.nodes[1]);
  ReadThinly();
}

TEST_P(ThinReads, StatisticsMoveNoValuesAndAreTheSameFromParity) {
  EXPECT_LT(Summarize(), bytes_.size() / 1000);
  rig_.SpillAll();
  EXPECT_LT(Summarize(), bytes_.size() / 1000);
  rig_.Crash(placement_.nodes[1]);
  Summarize();
}

class RawThinReads : public ThinReads {};
INSTANTIATE_TEST_SUITE_P(Raw, RawThinReads, testing::Values(Packing::kNever));

TEST_P(RawThinReads, AreRebuiltFromAsThinAShareOfTheOthers) {
  rig_.Crash(placement_.nodes[1]);
  EXPECT_LE(ReadThinly(), 1.25 * placement_.striping.data);
}

TEST_P(RawThinReads, NoDamagedValueIsSummarized) {
  rig_.Corrupt(placement_.nodes[0], ByteView(bytes_).subspan(10'000, 64));
  EXPECT_GT(Summarize(), placement_.striping.fragment_bytes) << "it has been rebuilt";
}

// Runs of noise and of smooth values give stripes with both raw and packed fragments.
TEST(ThinRebuilds, AreRightForAnyStripeAndAnyLossWithinItsParity) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    RigOptions options{.nodes = 7, .seed = seed};
    options.policy.data = 2 + seed % 3;
    options.policy.parity = 1 + seed % 2;
    Rig rig(options);
    sim::Rng& rng = rig.world().rng();
    Bytes bytes = rig.RandomBytes(4 * (3000 + rng.Below(60'000)));
    for (int run = 0; run < 3; ++run) {
      const ByteSpan rest = ByteSpan(bytes).subspan(rng.Below(bytes.size()));
      std::ranges::fill(rest.first(std::min<std::size_t>(rest.size(), 40'000)), std::byte{1});
    }
    PutJob job = PutOf(bytes);
    job.packing = seed % 4 < 2 ? Packing::kAlways : Packing::kNever;
    job.parts[0].grid = {DType::kFloat32, 100};
    const Placement placement = rig.Put(job).value().placement;
    if (seed % 5 == 0) rig.SpillAll();
    rig.Crash(placement.nodes[0]);
    if (options.policy.parity == 2) rig.Wipe(placement.nodes[1]);
    for (int read = 0; read < 20; ++read) {
      const std::uint64_t run = 1 + rng.Below(9);
      const std::uint64_t stride = run + 20 + rng.Below(5000);
      const std::uint64_t first = rng.Below(bytes.size() - stride);
      const std::uint64_t count = 1 + rng.Below((bytes.size() - first) / stride);
      const geometry::Strided source{
          static_cast<std::int64_t>(first), run, {{count, static_cast<std::int64_t>(stride)}}};
      Bytes expected(source.bytes());
      geometry::Gather(bytes.data(), source, 0, expected);
      Bytes got(source.bytes());
      const Status status =
          rig.Get({kGeneration, {placement}, {{0, source, got.data(), {.run_bytes = got.size()}}}});
      EXPECT_TRUE(Holds(status.map([&] { return got; }), expected));
    }
  }
}

}  // namespace
}  // namespace sluice::transfer
