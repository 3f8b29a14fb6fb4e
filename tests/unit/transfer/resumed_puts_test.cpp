// A try that is cut short again and again, and goes on each time.
#include "transfer/jobs/partial_put.h"
#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

TEST(ResumedPut, GivesTheBytesOfItsLastRepeatWhereverItWasCutOff) {
  int resumed = 0;
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Rig rig({.seed = seed, .link = {.bytes_per_s = 100 * kMiB}});
    auto& rng = rig.world().rng();
    Bytes bytes = rig.RandomBytes(5 * kMiB + 4 * seed);
    for (std::size_t at = 0; at < bytes.size(); at += 4) bytes[at + 3] = std::byte{1};
    PutJob job = PutOf(bytes);
    job.parts.front().grid = {DType::kUint32, 512};
    job.on_cut_short = [&](PartialPut partial) {
      job.resumes = std::make_shared<const PartialPut>(std::move(partial));
      return true;
    };
    for (int cut = 0; cut < 3; ++cut) {
      job.packing = rng.Percent(50) ? Packing::kAlways : Packing::kNever;
      const auto transfer = rig.path().Put(job, [](const auto&) { ADD_FAILURE(); });
      rig.world().RunFor(rng.Between(0ms, 10ms));
    }
    const bool changed = seed % 4 == 0;
    if (changed) bytes[rng.Between(0, 2 * kMiB - 1)] ^= std::byte{1};
    const StoredPut stored = rig.Put(job).value();
    if (job.resumes && stored.placement.put == job.resumes->placement.put) ++resumed;

    EXPECT_EQ(stored.digest, rig.DigestOnly(PutOf(bytes)).value()) << seed;
    EXPECT_TRUE(WellPlaced(stored.placement, rig.map())) << seed;
    EXPECT_TRUE(Holds(rig.GetAll(stored.placement), bytes)) << seed;
    rig.Crash(seed % 6);
    EXPECT_TRUE(Holds(rig.GetAll(stored.placement), bytes)) << seed;
  }
  EXPECT_GE(resumed, 25);
}

// A fragment that goes again is made again, from bytes that the caller may have changed by then.
TEST(ResumedPut, KeepsNothingOfATryThatSentChangedBytes) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    Rig rig({.seed = seed, .link = {.latency = 5ms}});
    auto& rng = rig.world().rng();
    const Bytes original = rig.RandomBytes(100 * kKiB);
    Bytes bytes = original;
    for (int warm = 0; warm < 3; ++warm) rig.MustPut(bytes);
    PutJob job = PutOf(bytes);
    job.parts.front().may_change = true;
    job.on_cut_short = [&](PartialPut partial) {
      job.resumes = std::make_shared<const PartialPut>(std::move(partial));
      return true;
    };
    rig.Fill(seed % 6);
    {
      const auto transfer = rig.path().Put(job, [](const auto&) {});
      rig.world().RunFor(2ms);
      for (std::byte& byte : bytes) byte = ~byte;
      rig.world().RunFor(rng.Between(8ms, 18ms));
    }
    std::ranges::copy(original, bytes.begin());
    const Result<StoredPut> stored = rig.Put(job);
    ASSERT_TRUE(stored) << seed;
    EXPECT_TRUE(Holds(rig.GetAll(stored->placement), original)) << seed;
  }
}

}  // namespace
}  // namespace sluice::transfer
